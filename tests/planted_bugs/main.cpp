// Linked with one planted bug. Succeeds if the fault campaign reports the failure that the argument names.
#include <fmt/format.h>

#include "support/temporary_directory.h"
#include "testbed/simulator/campaign.h"

int main(int argc, char** argv) try {
  using namespace ridgeline;
  constexpr std::uint64_t kSeedCount = 200;
  if (argc != 2) throw std::invalid_argument("usage: PROGRAM EXPECTED_FAILURE");
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    const TemporaryDirectory directory;
    const std::optional<std::string> failure = run_campaign_seed(seed, directory.get_path());
    if (!failure) continue;
    fmt::print("seed {}:\n{}", seed, *failure);
    if (failure->find(argv[1]) != std::string::npos) return 0;
  }
  fmt::print("None of {} seeds reported \"{}\". Check that CMakeLists.txt names an existing function.\n", kSeedCount,
             argv[1]);
  return 1;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
