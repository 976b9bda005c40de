# Downloads DuckDB beside `alate`, which loads it only for SQL and Parquet. So a failure does not
# stop the build, and the next one tries again.
set(duckdb_library ${PROJECT_BINARY_DIR}/alate-duckdb.so)
add_custom_command(OUTPUT ${duckdb_library} DEPENDS scripts/fetch_duckdb.sh VERBATIM
  COMMENT "Downloading DuckDB"
  COMMAND sh -c "\"$0\" \"$1\" || echo 'The download failed, so SQL and Parquet are unavailable.'"
          ${PROJECT_SOURCE_DIR}/scripts/fetch_duckdb.sh ${PROJECT_BINARY_DIR})
add_custom_target(duckdb_library DEPENDS ${duckdb_library})
add_dependencies(alate duckdb_library)

install(FILES ${duckdb_library} OPTIONAL TYPE BIN)
install(FILES ${PROJECT_BINARY_DIR}/duckdb-license OPTIONAL
  DESTINATION ${CMAKE_INSTALL_DOCDIR}/licenses RENAME duckdb)
