#include "helper/foreign_calls.h"

#include <dlfcn.h>
#include <ffi.h>
#include <gnu/lib-names.h>
#include <link.h>

#include <bit>
#include <cfenv>
#include <map>
#include <optional>
#include <vector>

#include "helper/memory_file.h"
#include "helper/symbol_binding.h"

namespace alate {
namespace {

struct Library {
  FileDescriptor file;  ///< Stays open, because the loader identifies a library by its path.
  void* handle;
};

struct Function {
  ForeignSignature signature;
  void* address;
  std::vector<ffi_type*> argument_types;
  ffi_cif interface;
};

void* open_library(const std::string& path) {
  // A library that was built with -ffast-math would change the results of its dependencies.
  std::fenv_t environment;
  std::fegetenv(&environment);
  void* const handle = ::dlopen(path.c_str(), RTLD_NOW);
  std::fesetenv(&environment);
  return handle;
}

void* load_library(const ForeignSignature& signature, ByteView content,
                   const SystemLibraries& system_libraries) {
  if (!signature.system_library.empty()) {
    if (void* handle = open_library(std::string(signature.system_library))) return handle;
    throw HelperError(::dlerror());
  }
  static std::optional<Library> library;  // A helper serves one library.
  if (library) return library->handle;
  FileDescriptor file = create_memory_file(protect_own_symbols(content));
  void* const handle = open_library(get_descriptor_path(file));
  if (handle == nullptr) {
    const std::string message = ::dlerror();
    // The loader's message begins with the file that it could not load.
    throw HelperError(replace_descriptor_path(message, file, "the library cannot be loaded"),
                      message.starts_with(get_descriptor_path(file))
                          ? HelperStatus::kFailed
                          : HelperStatus::kLacksDependency);
  }
  system_libraries.rebind_references(handle);
  library = Library{std::move(file), handle};
  return handle;
}

ffi_type* get_ffi_type(ForeignType type) {
  switch (type) {
    case ForeignType::kDouble:
      return &ffi_type_double;
    case ForeignType::kFloat:
      return &ffi_type_float;
    case ForeignType::kInt32:
      return &ffi_type_sint32;
    case ForeignType::kInt64:
      return &ffi_type_sint64;
    case ForeignType::kBool:
      return &ffi_type_uint8;
    case ForeignType::kVoid:
      return &ffi_type_void;
    default:
      return &ffi_type_pointer;
  }
}

Function& obtain_function(ByteView encoded_signature, ByteView content) {
  static std::map<Bytes, Function, std::less<>> functions;
  if (const auto entry = functions.find(encoded_signature); entry != functions.end())
    return entry->second;
  const auto signature = ForeignSignature::decode(encoded_signature);
  static const SystemLibraries system_libraries;
  void* const address = ::dlsym(load_library(signature, content, system_libraries),
                                std::string(signature.symbol).c_str());
  if (address == nullptr ||
      (signature.system_library.empty() && system_libraries.contains(address)))
    throw HelperError("the library has no such symbol; a C++ function needs extern \"C\"");
  auto& [key, function] = *functions.try_emplace(Bytes(encoded_signature)).first;
  function.signature = ForeignSignature::decode(key);
  function.address = address;
  for (size_t index = 0; index < signature.argument_types.size(); ++index)
    function.argument_types.push_back(get_ffi_type(signature.get_argument_type(index)));
  // It fails only for an invalid ABI or structure.
  ffi_prep_cif(&function.interface, FFI_DEFAULT_ABI, function.argument_types.size(),
               get_ffi_type(signature.result_type), function.argument_types.data());
  return function;
}

/// Returns the string results. An exception of the library ends the process.
Bytes call_function(Function& function, size_t call_count, char* slots, char* base) noexcept {
  const size_t argument_count = function.argument_types.size();
  std::vector<ForeignSlot> arguments(argument_count);
  std::vector<void*> addresses;
  addresses.reserve(argument_count);
  for (ForeignSlot& argument : arguments) addresses.push_back(&argument);
  Bytes strings;
  for (; call_count > 0; --call_count, slots += sizeof(ForeignSlot)) {
    for (size_t index = 0; index < argument_count; ++index, slots += sizeof(ForeignSlot)) {
      std::memcpy(&arguments[index], slots, sizeof(ForeignSlot));
      if (is_pointer_type(function.signature.get_argument_type(index)))
        arguments[index] += reinterpret_cast<uintptr_t>(base);
    }
    ForeignSlot result = 0;
    ffi_call(&function.interface, FFI_FN(function.address), &result, addresses.data());
    std::memcpy(slots, &result, sizeof(result));
    if (function.signature.result_type == ForeignType::kString && result != 0)
      ByteWriter(strings).write_bytes(std::bit_cast<const char*>(result));
  }
  return strings;
}

}  // namespace

std::string locate_library(const std::string& name) {
  if (name == LIBC_SO || name == LIBM_SO) return {};
  void* const handle = open_library(name);
  link_map* entry = nullptr;
  if (handle == nullptr || ::dlinfo(handle, RTLD_DI_LINKMAP, &entry) != 0)
    throw HelperError(::dlerror());
  return entry->l_name;
}

void answer_foreign_calls(ByteReader& request, HelperChannel& channel) {
  const ByteView signature = request.read_bytes();
  Function& function = obtain_function(signature, request.read_bytes());
  const size_t call_count = request.read_varint();
  char* const slots = channel.get_data() + channel.get_size() - request.get_remaining().size();
  channel.write_raw(call_function(function, call_count, slots, channel.get_data()));
}

}  // namespace alate
