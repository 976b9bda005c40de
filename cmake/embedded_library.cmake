# Adds the text of lib/**/*.scm to `target`, as get_library_sources() in compiler/top_level/library_sources.h.
function(embed_scheme_library target)
  file(GLOB_RECURSE paths CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/lib/*.scm)
  foreach(path ${paths})
    file(RELATIVE_PATH name ${PROJECT_SOURCE_DIR} ${path})
    string(MAKE_C_IDENTIFIER "alate_${name}" label)
    string(APPEND definitions
      "asm(R\"(.pushsection .rodata\n.globl ${label}\n${label}: .incbin \"${path}\"\n"
      ".byte 0\n.popsection)\");\nextern \"C\" const char ${label}[];\n")
    string(APPEND entries "{\"${name}\", ${label}},\n")
  endforeach()
  set(output ${PROJECT_BINARY_DIR}/library_sources.cpp)
  file(CONFIGURE OUTPUT ${output} @ONLY CONTENT "// ccache:disable
#include \"compiler/top_level/library_sources.h\"
@definitions@
std::vector<alate::LibrarySource> alate::get_library_sources() { return {@entries@}; }
")
  set_source_files_properties(${output} PROPERTIES OBJECT_DEPENDS "${paths}")
  target_sources(${target} PRIVATE ${output})
endfunction()
