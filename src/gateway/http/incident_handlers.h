// The operations on detections, incidents, masks and links, and what they share.
#pragma once

#include <algorithm>
#include <functional>

#include "gateway/http/handlers.h"

namespace ridgeline {

// Returns once two nodes have `record` on disk, or throws a 503.
Task<> confirm_table_record(ServerState& server, TableRecord record);
// Throws a 404. After a start, it first waits for the other nodes' records.
Task<IncidentPointer> read_incident(ServerState& server, std::string id_text);
// Random, or with `request_id` in `body` the same for every repetition of the request at any gateway.
std::uint64_t make_record_id(const Exchange& exchange, const Json& body);
// The time that is `body`'s `duration_h` from now.
UtcTime get_end_time(const Exchange& exchange, const Json& body, double default_duration_h, double max_duration_h);
// Responds with a picture from the server's cache.
Task<> send_cached_picture(Exchange& exchange, PictureQuery query, std::string cache_control);

// Responds with the table's records that are still valid, newest first, as the array `key`.
template <typename Record, typename Describe>
Task<> send_valid_records(Exchange& exchange, const char* key, Describe describe) {
  co_await exchange.server.wait_for_table();
  const auto format_body = [&server = exchange.server, key, describe] {
    std::vector<Record> records = server.table.use_index(std::mem_fn(&IncidentIndex::list_records<Record>));
    std::erase_if(records, [now = server.get_utc()](const Record& record) { return !record.is_valid(now); });
    std::ranges::sort(records, std::greater{}, &Record::creation_time);
    return format_json({{key, convert_range(records, describe)}});
  };
  const std::string body = co_await call_on(exchange.server.workers.choose_executor(), format_body);
  co_await exchange.connection.send_response(http::status::ok, kJsonType, body);
}

Task<> handle_add_detection(Exchange& exchange);
Task<> handle_list_detectors(Exchange& exchange);
Task<> handle_report_detector(Exchange& exchange);
Task<> handle_remove_detector(Exchange& exchange);

Task<> handle_list_incidents(Exchange& exchange);
Task<> handle_incident_feed(Exchange& exchange);
Task<> handle_add_incident(Exchange& exchange);
Task<> handle_get_incident(Exchange& exchange);
Task<> handle_change_incident(Exchange& exchange);
Task<> handle_incident_picture(Exchange& exchange);

Task<> handle_list_masks(Exchange& exchange);
Task<> handle_add_mask(Exchange& exchange);
Task<> handle_remove_mask(Exchange& exchange);

Task<> handle_list_links(Exchange& exchange);
Task<> handle_add_link(Exchange& exchange);
Task<> handle_revoke_link(Exchange& exchange);
Task<> handle_open_link(Exchange& exchange);
Task<> handle_link_picture(Exchange& exchange);

}  // namespace ridgeline
