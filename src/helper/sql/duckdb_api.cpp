#include "helper/sql/duckdb_api.h"

#include <dlfcn.h>
#include <fmt/format.h>

#include <filesystem>

#include "helper/protocol.h"

namespace alate::duckdb {
namespace {

[[noreturn]] void throw_load_error() {
  throw HelperError(fmt::format(
      "SQL and Parquet need alate-duckdb.so in the directory of alate; `make` downloads it into "
      "the build directory with npm ({})",
      ::dlerror()));
}

Api load_api() {
  const std::filesystem::path path =
      std::filesystem::read_symlink("/proc/self/exe").replace_filename("alate-duckdb.so");
  void* const library = ::dlopen(path.c_str(), RTLD_LAZY);
  if (library == nullptr) throw_load_error();
  const auto find_function = [&]<typename Function>(Function& function, const char* name) {
    function = reinterpret_cast<Function>(::dlsym(library, name));
    if (function == nullptr) throw_load_error();
  };
  Api api{};
#define ALATE_FIND_FUNCTION(name, ...) find_function(api.name, "duckdb_" #name);
  ALATE_DUCKDB_FUNCTIONS(ALATE_FIND_FUNCTION)
#undef ALATE_FIND_FUNCTION
  return api;
}

}  // namespace

const Api& get_api() {
  static const Api kApi = load_api();
  return kApi;
}

}  // namespace alate::duckdb
