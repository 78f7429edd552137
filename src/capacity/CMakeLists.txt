pkg_check_modules(CLP REQUIRED IMPORTED_TARGET clp)
ridgeline_add_library(capacity ridgeline_core PkgConfig::CLP)
