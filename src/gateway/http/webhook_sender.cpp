#include "gateway/http/webhook_sender.h"

#include <spdlog/spdlog.h>

#include "gateway/http/incident_job.h"
#include "gateway/http/incident_json.h"
#include "gateway/http/utc_text.h"
#include "gateway/http/webhook_request.h"

namespace ridgeline {
namespace {

constexpr Duration kRetryDuration = 24h;
constexpr Duration kDirectoryPollInterval = 500ms;

class WebhookJob final : public IncidentJob {
 public:
  WebhookJob(ServerState& server, std::shared_ptr<const DirectoryIndex> directory, WebhookTarget target)
      : server_(server), directory_(std::move(directory)), target_(std::move(target)) {}

  [[nodiscard]] bool is_needed(const Incident& incident) const override {
    return is_delivery_pending(target_, incident, server_.get_utc());
  }
  [[nodiscard]] bool is_obsolete() const override { return server_.get_directory() != directory_; }

  Task<bool> run(IncidentPointer incident) override {
    const std::string body = format_json({{"type", fmt::format("incident.{}", to_string(incident->state))},
                                          {"timestamp", format_utc(incident->revision_time)},
                                          {"data", describe_feature(*directory_, *incident)}});
    const std::string message_id = fmt::format("{}-{}", format_record_id(incident->id), incident->revision);
    const std::string error = co_await post_webhook(target_, tls_context_, message_id, server_.get_utc(), body);
    if (std::exchange(last_error_, error) != error) {
      spdlog::log(error.empty() ? spdlog::level::info : spdlog::level::warn, "the webhook at {} {}{}",
                  target_.address.authority, error.empty() ? "works again" : "fails: ", error);
    }
    if (!error.empty()) co_return false;
    server_.table.put_incident_record(WebhookDelivery{incident->id, target_.id, incident->revision},
                                      incident->revision_time + 2 * kRetryDuration);
    co_return true;
  }

 private:
  ServerState& server_;
  std::shared_ptr<const DirectoryIndex> directory_;
  WebhookTarget target_;
  asio::ssl::context tls_context_ =
      make_client_tls_context({{(target_.address.uses_tls ? "https://" : "http://") + target_.address.authority}});
  std::string last_error_;
};

Task<> serve_webhook(ServerState& server, std::shared_ptr<const DirectoryIndex> directory, WebhookTarget target) {
  WebhookJob job(server, std::move(directory), std::move(target));
  co_await run_incident_job(server, job);
}

}  // namespace

bool is_delivery_pending(const WebhookTarget& target, const Incident& incident, UtcTime now) {
  const auto delivered = incident.delivered_revisions.find(target.id);
  return (incident.was_confirmed() || target.includes_unconfirmed) && now - incident.revision_time < kRetryDuration &&
         (delivered == incident.delivered_revisions.end() || delivered->second < incident.revision);
}

Task<> send_webhooks(ServerState& server) {
  asio::steady_timer timer(co_await asio::this_coro::executor);
  for (std::shared_ptr<const DirectoryIndex> directory;;) {
    if (const auto current = server.get_directory(); std::exchange(directory, current) != current) {
      for (const WebhookTarget& target : directory->get_webhooks())
        asio::co_spawn(timer.get_executor(), serve_webhook(server, directory, target), asio::detached);
    }
    co_await wait_for_timer(timer, kDirectoryPollInterval);
  }
}

}  // namespace ridgeline
