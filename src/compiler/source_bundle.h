#pragma once

#include <map>
#include <string>

namespace alate {

/// Source files in memory, so that a program can be compiled on a node that lacks its files. While
/// one exists, the compiler on this thread prefers its texts to the file system, and adds each file
/// that it reads from there.
class SourceBundle {
 public:
  SourceBundle() { current_bundle_ = this; }
  SourceBundle(const SourceBundle&) = delete;
  SourceBundle& operator=(const SourceBundle&) = delete;
  ~SourceBundle() { current_bundle_ = nullptr; }

  /// Returns null if there is no bundle or it lacks `path`.
  static const std::string* find_text(const std::string& path) {
    if (current_bundle_ == nullptr) return nullptr;
    const auto entry = current_bundle_->texts.find(path);
    return entry == current_bundle_->texts.end() ? nullptr : &entry->second;
  }
  static void record_text(const std::string& path, const std::string& text) {
    if (current_bundle_ != nullptr) current_bundle_->texts.emplace(path, text);
  }

  std::map<std::string, std::string> texts;  ///< By path.

 private:
  static inline thread_local SourceBundle* current_bundle_ = nullptr;
};

}  // namespace alate
