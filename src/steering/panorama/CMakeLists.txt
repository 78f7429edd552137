ridgeline_add_library(steering_panorama ridgeline_steering ridgeline_media_ffmpeg)
# Vectorizes the loops over pixels, which halves their time.
target_compile_options(ridgeline_steering_panorama PRIVATE $<$<CONFIG:Release>:-O3>)
