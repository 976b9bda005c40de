#include "helper/symbol_binding.h"

#include <dlfcn.h>
#include <link.h>

#include <cstring>

namespace alate {
namespace {

/// Returns zeros if the structure at `offset` is not within `file`, which the loader then reports.
template <typename Structure>
Structure read_structure(ByteView file, size_t offset) {
  Structure structure{};
  if (offset <= file.size() && sizeof(structure) <= file.size() - offset)
    std::memcpy(&structure, file.data() + offset, sizeof(structure));
  return structure;
}

bool is_defined_by_loaded_library(const char* name) {
  const void* const address = ::dlsym(RTLD_DEFAULT, name);
  Dl_info information;
  void* entry = nullptr;
  return address != nullptr && ::dladdr1(address, &information, &entry, RTLD_DL_LINKMAP) != 0 &&
         static_cast<link_map*>(entry)->l_prev != nullptr;  // The executable is the first.
}

}  // namespace

Bytes protect_conflicting_symbols(ByteView library) {
  Bytes result(library);
  const auto header = read_structure<Elf64_Ehdr>(library, 0);
  const auto read_section = [&](size_t index) {
    return read_structure<Elf64_Shdr>(library, header.e_shoff + index * sizeof(Elf64_Shdr));
  };
  for (size_t section_index = 0; section_index < header.e_shnum; ++section_index) {
    const Elf64_Shdr table = read_section(section_index);
    if (table.sh_type != SHT_DYNSYM || table.sh_size > library.size()) continue;
    const size_t names_offset = read_section(table.sh_link).sh_offset;
    for (size_t index = 0; index < table.sh_size / sizeof(Elf64_Sym); ++index) {
      const size_t offset = table.sh_offset + index * sizeof(Elf64_Sym);
      const auto symbol = read_structure<Elf64_Sym>(library, offset);
      const size_t name_offset = names_offset + symbol.st_name;
      if (symbol.st_shndx != SHN_UNDEF && symbol.st_other == STV_DEFAULT &&
          name_offset < result.size() && is_defined_by_loaded_library(result.c_str() + name_offset))
        result[offset + offsetof(Elf64_Sym, st_other)] = STV_PROTECTED;
    }
  }
  return result;
}

}  // namespace alate
