#include "helper/symbol_binding.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <link.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <span>
#include <system_error>

#include "net/file_descriptor.h"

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

bool is_defined_by_executable(const char* name) {
  const void* const address = ::dlsym(RTLD_DEFAULT, name);
  Dl_info information;
  void* entry = nullptr;
  return address != nullptr && ::dladdr1(address, &information, &entry, RTLD_DL_LINKMAP) != 0 &&
         static_cast<link_map*>(entry)->l_prev == nullptr;  // The executable is the first.
}

/// The value of the entry `tag` in the dynamic section of `object`, or zero.
uintptr_t find_dynamic_entry(const link_map& object, Elf64_Sxword tag) {
  const Elf64_Dyn* entry = object.l_ld;
  while (entry->d_tag != DT_NULL && entry->d_tag != tag) ++entry;
  return entry->d_tag == tag ? entry->d_un.d_val : 0;
}

/// The loader has relocated the addresses in the dynamic section.
template <typename Element>
const Element* find_dynamic_table(const link_map& object, Elf64_Sxword tag) {
  return std::bit_cast<const Element*>(find_dynamic_entry(object, tag));
}

/// Calls `visit(location, addend, name)` for each reference of `object` that names no version. One
/// with a version was linked against the library that has it.
void visit_unversioned_references(const link_map& object, const auto& visit) {
  const auto* const symbols = find_dynamic_table<Elf64_Sym>(object, DT_SYMTAB);
  const auto* const names = find_dynamic_table<char>(object, DT_STRTAB);
  const auto* const versions = find_dynamic_table<Elf64_Half>(object, DT_VERSYM);
  for (const auto& [table_tag, size_tag] :
       {std::pair(DT_RELA, DT_RELASZ), {DT_JMPREL, DT_PLTRELSZ}}) {
    const std::span relocations(find_dynamic_table<Elf64_Rela>(object, table_tag),
                                find_dynamic_entry(object, size_tag) / sizeof(Elf64_Rela));
    for (const Elf64_Rela& relocation : relocations) {
      const size_t index = ELF64_R_SYM(relocation.r_info);
      if (index != STN_UNDEF && (versions == nullptr || versions[index] <= VER_NDX_GLOBAL))
        visit(object.l_addr + relocation.r_offset, relocation.r_addend,
              names + symbols[index].st_name);
    }
  }
}

/// `location` may be in a page that the loader has made read-only.
void write_address(uintptr_t location, uintptr_t address) {
  const FileDescriptor memory(::open("/proc/self/mem", O_WRONLY | O_CLOEXEC));
  if (::pwrite(memory.get(), &address, sizeof(address), static_cast<off_t>(location)) < 0)
    throw std::system_error(errno, std::generic_category(), "cannot bind a symbol of the library");
}

}  // namespace

Bytes protect_own_symbols(ByteView library) {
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
          name_offset < result.size() && !is_defined_by_executable(result.c_str() + name_offset))
        result[offset + offsetof(Elf64_Sym, st_other)] = STV_PROTECTED;
    }
  }
  return result;
}

SystemLibraries::SystemLibraries() {
  const auto add_segments = [](dl_phdr_info* object, size_t, void* segments) {
    if (*object->dlpi_name == '\0') return 0;  // The executable.
    for (const Elf64_Phdr& header : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      if (header.p_type != PT_LOAD) continue;
      static_cast<std::vector<Segment>*>(segments)->push_back(
          {object->dlpi_addr + header.p_vaddr, header.p_memsz});
    }
    return 0;
  };
  ::dl_iterate_phdr(add_segments, &segments_);
}

bool SystemLibraries::contains(const void* address) const {
  return std::ranges::any_of(segments_, [&](const Segment& segment) {
    return std::bit_cast<uintptr_t>(address) - segment.address < segment.size;
  });
}

void SystemLibraries::rebind_references(void* handle) const {
  const link_map* first_object = nullptr;
  ::dlinfo(handle, RTLD_DI_LINKMAP, static_cast<void*>(&first_object));
  std::vector<void*> scopes;
  for (const link_map* object = first_object; object != nullptr; object = object->l_next) {
    if (void* const scope = ::dlopen(object->l_name, RTLD_NOW | RTLD_NOLOAD))
      scopes.push_back(scope);
  }
  const auto rebind_reference = [&](uintptr_t location, int64_t addend, const char* name) {
    uintptr_t target = 0;
    std::memcpy(&target, std::bit_cast<const void*>(location), sizeof(target));
    if (!contains(std::bit_cast<const void*>(target - addend))) return;
    // The search in one object also covers its dependencies, among which libm may come first.
    for (void* const scope : scopes) {
      const void* const own_target = ::dlsym(scope, name);
      if (own_target != nullptr && !contains(own_target))
        return write_address(location, std::bit_cast<uintptr_t>(own_target) + addend);
    }
  };
  for (const link_map* object = first_object; object != nullptr; object = object->l_next)
    visit_unversioned_references(*object, rebind_reference);
}

}  // namespace alate
