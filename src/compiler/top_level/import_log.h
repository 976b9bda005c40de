#pragma once

#include "compiler/top_level/binding_table.h"
#include "compiler/top_level/libraries.h"

// A library's version is registered, and its names are bound, before its body runs. The logs of a
// LibraryRegistry have what each such step has replaced, until the body has finished. No value
// needs a log, because the variables of earlier versions are redefined only after the body.

namespace alate {

// Call these before the change.
void log_version(LibraryRegistry& registry, const std::string& key,
                 const GlobalVariable& completion_flag);
void log_alias(const LibraryRegistry& registry, GlobalVariable& variable, AliasLog& log);
/// The caller sets NameLogEntry::imported.
void log_name(LibraryRegistry& registry, const LibraryVersion& version, TopLevelScope& scope,
              const std::string& name);

/// Call it at the end of a compilation.
void finish_import_log(LibraryRegistry& registry);
/// Removes the entries of the versions whose bodies have finished.
void prune_import_log(LibraryRegistry& registry, BindingTable bindings);
/// Returns the variables of the logged versions that a program can name, also through a macro.
std::vector<GlobalVariable*> list_logged_variables(const LibraryRegistry& registry);
/// Undoes and removes all entries. Returns whether there were any.
bool undo_logged_imports(LibraryRegistry& registry);

}  // namespace alate
