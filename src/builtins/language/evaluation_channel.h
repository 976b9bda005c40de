#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "compiler/syntax/syntax.h"
#include "data/error_report.h"
#include "data/printer.h"

namespace alate {

/// How a result is delivered, and how one that is a table or a plot is shown.
enum class PresentationStyle : uint8_t { kPlain, kTerminal, kNotebook, kPython };

/// The data of a request in PresentationStyle::kPython; see data/python/exchange.h.
struct PythonRequest {
  std::span<char> buffer;      ///< Receives the result.
  std::string_view arguments;  ///< Within `buffer`.
  std::vector<uint64_t> released_handles;
  std::string call_key;  ///< Unless empty, it is equal for requests with the same form.
};

/// Top-level forms for the main process, which are expanded together.
struct EvaluationRequest {
  std::shared_ptr<Arena> arena;
  std::vector<const Syntax*> forms;
  /// A program that starts with `import` sees only the imported names.
  bool is_program = false;
  /// How to write the results, if they are needed.
  std::optional<PrintOptions> print_options;
  PresentationStyle style = PresentationStyle::kPlain;
  PythonRequest python;
  /// The OwnerId::scope of the processes that the evaluation starts.
  uint64_t scope = 0;
};

struct EvaluationResult {
  enum class Status : uint8_t { kReturned, kFailed, kExited };

  Status status;
  std::vector<std::string> written_values;  ///< Without unspecified values.
  int exit_code = 0;
  /// For a table in PresentationStyle::kNotebook: the header and the first rows.
  std::vector<std::vector<std::string>> table_rows;
  size_t table_row_count = 0;
  std::string svg;               ///< For a plot in PresentationStyle::kNotebook.
  size_t python_value_size = 0;  ///< In PythonRequest::buffer. Zero if there is no value.
  // For kFailed.
  std::string message;
  std::string node;  ///< Where an error object was raised.
  std::vector<std::string> notes;
  std::vector<BacktraceFrame> backtrace;
  bool is_unsolicited = false;  ///< It happened between two evaluations.
};

/// Connects the command line's thread to the client's main process, which runs %serve-evaluations
/// from lib/evaluation.scm. The process calls these methods on a worker, so they must not block.
class EvaluationChannel {
 public:
  /// Makes `channel` the only one of this node. Call it before the main process starts.
  static void install(EvaluationChannel* channel);

  virtual bool is_main_process(Value pid) = 0;
  /// Returns the request that has no result yet, if there is one.
  virtual std::shared_ptr<const EvaluationRequest> get_request() = 0;
  /// Makes later interrupts leave the current evaluation alone. Returns false if one has come
  /// first.
  virtual bool disable_interrupts() = 0;
  /// Also called with no request, if a process calls `exit` or kills the main process.
  virtual void deliver_result(EvaluationResult result) = 0;
  /// Receives the names that the user has bound, if an evaluation may have changed them.
  virtual void set_defined_names(std::vector<std::string> names) = 0;
  virtual const std::vector<std::string>& get_command_line() const = 0;

 protected:
  ~EvaluationChannel() = default;
};

}  // namespace alate
