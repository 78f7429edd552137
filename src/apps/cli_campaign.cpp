#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cmath>
#include <csignal>
#include <cstring>
#include <map>
#include <set>

#include "apps/cli.h"
#include "runtime/program.h"
#include "testbed/simulator/campaign.h"

namespace ridgeline {
namespace {

// Ends a seed in which a node loops for ever.
constexpr rlim_t kSeedCpuLimitS = 120;

struct CampaignArguments {
  std::uint32_t first_seed = 1;
  std::uint32_t seed_count = 100;
  std::size_t job_count = static_cast<std::size_t>(std::ceil(count_usable_cores()));
  std::filesystem::path output_directory = "out/campaign";

  [[nodiscard]] std::filesystem::path get_seed_directory(std::uint64_t seed) const {
    return output_directory / fmt::format("seed-{}", seed);
  }
};

// Each seed has its own process, so that a failed assertion ends only that seed.
pid_t start_seed_process(const CampaignArguments& arguments, std::uint64_t seed) {
  std::fflush(stdout);
  const pid_t process_id = ::fork();
  if (process_id < 0) throw std::system_error(errno, std::generic_category(), "fork");
  if (process_id > 0) return process_id;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  const rlimit cpu_limit{kSeedCpuLimitS, kSeedCpuLimitS + 1};
  ::setrlimit(RLIMIT_CPU, &cpu_limit);
  ::_exit(run_program(fmt::format("seed {}", seed).c_str(), [&] {
    const std::optional<std::string> failure = run_campaign_seed(seed, arguments.get_seed_directory(seed));
    if (failure) fmt::print(stderr, "seed {}:\n{}", seed, *failure);
    return failure ? 1 : 0;
  }));
}

int run_campaign(const CampaignArguments& arguments) {
  std::map<pid_t, std::uint64_t> running_seeds;
  std::set<std::uint64_t> failed_seeds;
  const std::uint64_t end_seed = std::uint64_t{arguments.first_seed} + arguments.seed_count;
  for (std::uint64_t next_seed = arguments.first_seed; next_seed < end_seed || !running_seeds.empty();) {
    for (; next_seed < end_seed && running_seeds.size() < arguments.job_count; ++next_seed) {
      running_seeds[start_seed_process(arguments, next_seed)] = next_seed;
    }
    int status = 0;
    const auto finished = running_seeds.extract(::wait(&status));
    if (finished.empty()) continue;
    const std::uint64_t seed = finished.mapped();
    if (WIFSIGNALED(status)) fmt::print(stderr, "seed {}: {}\n", seed, ::strsignal(WTERMSIG(status)));
    if (status == 0) {
      std::filesystem::remove_all(arguments.get_seed_directory(seed));
    } else {
      failed_seeds.insert(seed);
    }
  }
  if (!failed_seeds.empty()) {
    const std::uint64_t seed = *failed_seeds.begin();
    fmt::print("Failed seeds: {}\nTo repeat the first: ridgeline simulate {}\n", fmt::join(failed_seeds, " "),
               (arguments.get_seed_directory(seed) / "scenario.toml").string());
  }
  fmt::print("{} of {} seeds passed\n", arguments.seed_count - failed_seeds.size(), arguments.seed_count);
  return failed_seeds.empty() ? 0 : 1;
}

const Subcommand kCampaign("campaign", "Check the five promises under random faults on random small maps",
                           [](CLI::App& app) -> Subcommand::Action {
                             auto arguments = std::make_shared<CampaignArguments>();
                             app.add_option("--first-seed", arguments->first_seed)->capture_default_str();
                             app.add_option("--seeds", arguments->seed_count, "Number of consecutive seeds")
                                 ->check(CLI::PositiveNumber)
                                 ->capture_default_str();
                             app.add_option("--jobs", arguments->job_count, "Seeds that run at once")
                                 ->check(CLI::Range(1, 1024))
                                 ->capture_default_str();
                             app.add_option("--output", arguments->output_directory,
                                            "Keeps the outputs of failed seeds")
                                 ->capture_default_str();
                             return [arguments] { return run_campaign(*arguments); };
                           });

}  // namespace
}  // namespace ridgeline
