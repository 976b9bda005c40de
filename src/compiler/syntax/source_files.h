#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "compiler/syntax/syntax.h"

namespace alate {

/// While it exists, this thread finds source files in `texts` before the file system, and adds each
/// file that it reads. That lets a program be expanded on a node that does not have its files.
class SourceBundle {
 public:
  SourceBundle();
  SourceBundle(const SourceBundle&) = delete;
  SourceBundle& operator=(const SourceBundle&) = delete;
  ~SourceBundle();

  std::map<std::string, std::string> texts;  ///< By path.
  bool is_complete = false;  ///< Then a search for a file ignores this node's file system.
};

/// While it exists, it replaces this thread's file system for source files with relative paths.
struct RelativeSourceProvider {
  RelativeSourceProvider(std::function<std::optional<std::string>(const std::string&)> find_content,
                         void (*throw_missing_error)(const std::string&));
  RelativeSourceProvider(const RelativeSourceProvider&) = delete;
  RelativeSourceProvider& operator=(const RelativeSourceProvider&) = delete;
  ~RelativeSourceProvider();

  /// Returns nothing if the path names no file.
  const std::function<std::optional<std::string>(const std::string&)> find_content;
  void (*const throw_missing_error)(const std::string&);
};

/// A hash of the text of each source file, by path.
using SourceHashes = std::map<std::string, size_t>;

/// Records the files that this thread reads while it exists. Instances nest.
class SourceRecorder {
 public:
  SourceRecorder();
  SourceRecorder(const SourceRecorder&) = delete;
  SourceRecorder& operator=(const SourceRecorder&) = delete;
  ~SourceRecorder();

  SourceHashes hashes;

 private:
  SourceRecorder* outer_;
};

/// Reads the files again. One that no longer exists has not changed.
bool have_sources_changed(const SourceHashes& hashes);

bool is_source_file(const std::string& path);

/// Returns `path` relative to the file of `position` if that exists, and otherwise unchanged.
std::string resolve_source_path(std::string_view path, SourcePosition position);

/// Both throw a file error if `path` cannot be read.
std::string read_source_text(const std::string& path);
std::vector<const Syntax*> read_source_file(Arena& arena, const std::string& path,
                                            bool fold_case = false);

}  // namespace alate
