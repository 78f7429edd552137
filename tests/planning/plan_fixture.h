#pragma once

#include <gmock/gmock.h>

#include "planning/plan.h"
#include "runtime/text_file.h"
#include "support/temporary_directory.h"

namespace ridgeline {

class PlanFixture : public testing::Test {
 protected:
  [[nodiscard]] Plan make_plan(const std::string& sites, const std::string& settings = "") const {
    write_text_file(directory.get_path() / "sites.csv", sites);
    write_text_file(directory.get_path() / "settings.toml", settings);
    return load_plan(directory.get_path() / "sites.csv");
  }

  TemporaryDirectory directory;
};

}  // namespace ridgeline
