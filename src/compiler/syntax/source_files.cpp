#include "compiler/syntax/source_files.h"

#include <fmt/format.h>

#include <cstring>
#include <filesystem>

#include "compiler/syntax/reader.h"
#include "data/csv/encoding.h"
#include "value/error.h"

namespace alate {
namespace {

constexpr size_t kMaxSourceBytes = size_t{256} << 20;

thread_local SourceBundle* current_bundle = nullptr;
thread_local SourceRecorder* current_recorder = nullptr;
thread_local const RelativeSourceProvider* current_provider = nullptr;

bool is_provided(const std::string& path) { return current_provider && !path.starts_with('/'); }

std::string read_file(const std::string& path) {
  if (is_provided(path)) {
    std::optional<std::string> content = current_provider->find_content(path);
    if (!content) current_provider->throw_missing_error(path);
    return std::move(content).value();
  }
  const std::unique_ptr<FILE, int (*)(FILE*)> file(std::fopen(path.c_str(), "rbe"), std::fclose);
  std::string text;
  char buffer[16384];
  while (file && !std::feof(file.get()) && !std::ferror(file.get())) {
    text.append(buffer, std::fread(buffer, 1, sizeof(buffer), file.get()));
    if (text.size() <= kMaxSourceBytes) continue;
    throw_compiler_limit_error({}, fmt::format("{} exceeds {} MiB", path, kMaxSourceBytes >> 20));
  }
  if (!file || std::ferror(file.get())) {
    throw SchemeError(ErrorKind::kFile,
                      fmt::format("cannot read {}: {}", path, std::strerror(errno)));
  }
  return text;
}

bool is_bundled(const std::string& path) {
  return current_bundle && current_bundle->texts.contains(path);
}

std::string load_source_text(const std::string& path) {
  if (is_bundled(path)) return current_bundle->texts[path];
  std::string text = read_file(path);
  if (has_utf16_byte_order_mark(text)) text = convert_to_utf8(text, "UTF-16");
  if (current_bundle) current_bundle->texts[path] = text;
  return text;
}

}  // namespace

SourceRecorder::SourceRecorder() : outer_(std::exchange(current_recorder, this)) {}

SourceRecorder::~SourceRecorder() {
  current_recorder = outer_;
  if (outer_) outer_->hashes.merge(hashes);
}

bool have_sources_changed(const SourceHashes& hashes) {
  return std::ranges::any_of(hashes, [](const auto& entry) {
    const auto& [path, hash] = entry;
    return is_source_file(path) && std::hash<std::string>()(read_source_text(path)) != hash;
  });
}

SourceBundle::SourceBundle() { current_bundle = this; }

SourceBundle::~SourceBundle() { current_bundle = nullptr; }

RelativeSourceProvider::RelativeSourceProvider(
    std::function<std::optional<std::string>(const std::string&)> find_content,
    void (*throw_missing_error)(const std::string&))
    : find_content(std::move(find_content)), throw_missing_error(throw_missing_error) {
  current_provider = this;
}

RelativeSourceProvider::~RelativeSourceProvider() { current_provider = nullptr; }

bool is_source_file(const std::string& path) {
  if (current_bundle && current_bundle->is_complete) return is_bundled(path);
  if (is_bundled(path)) return true;
  if (is_provided(path)) return current_provider->find_content(path).has_value();
  std::error_code error;
  return std::filesystem::is_regular_file(path, error);
}

std::string resolve_source_path(std::string_view path, SourcePosition position) {
  if (!position.file) return std::string(path);
  const std::string sibling = std::filesystem::path(*position.file).parent_path() / path;
  return is_source_file(sibling) ? sibling : std::string(path);
}

std::string read_source_text(const std::string& path) {
  std::string text = load_source_text(path);
  if (current_recorder) current_recorder->hashes[path] = std::hash<std::string>()(text);
  return text;
}

std::vector<const Syntax*> read_source_file(Arena& arena, const std::string& path, bool fold_case) {
  const std::string text = read_source_text(path);
  return Reader(arena, text, {intern_file_name(path), 1, 1}, fold_case).read_all_data();
}

}  // namespace alate
