// A forecast's readings as text: the line "ridgeline-battery 1", and then a line with each reading's Unix time in
// seconds and its charge ratio. Only a wall clock spans a reboot.
#pragma once

#include <string>

#include "power/battery_forecast.h"

namespace ridgeline {

// In both, `time` is the present on the clock of BatteryForecast::add_reading(), and `utc` on the wall clock.
std::string format_forecast(const BatteryForecast& forecast, Duration time, UtcTime utc);
// Returns a forecast without readings if `text` is invalid, or the wall clock has gone back since.
BatteryForecast parse_forecast(const std::string& text, Duration time, UtcTime utc);

}  // namespace ridgeline
