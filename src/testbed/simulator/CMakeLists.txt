ridgeline_add_library(testbed_simulator ridgeline_testbed_model ridgeline_testbed_analysis ridgeline_testbed_viewers
                      ridgeline_media_ffmpeg ridgeline_archive ridgeline_camera ridgeline_gateway ridgeline_config spdlog::spdlog)
