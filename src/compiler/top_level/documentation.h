#pragma once

#include <string>
#include <vector>

namespace alate {

/// The documentation of a public built-in name. That of a definition in lib/ is the comment above
/// it, which may start with the signature.
struct DocumentationEntry {
  std::string name;
  std::string topic;
  std::vector<std::string> signatures;
  std::string summary;
};

/// Returns an entry for each public built-in name, in the order of the sources within each topic.
std::vector<DocumentationEntry> list_documentation();

/// Returns the Markdown text of docs/reference.md.
std::string generate_reference_manual();

}  // namespace alate
