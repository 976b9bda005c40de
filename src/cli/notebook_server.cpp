#include "cli/notebook_server.h"

#include <fcntl.h>
#include <unistd.h>

#include <climits>
#include <csignal>
#include <cstdio>
#include <iostream>
#include <nlohmann/json.hpp>
#include <system_error>

#include "cli/error_display.h"

namespace alate {
namespace {

using Json = nlohmann::json;

/// Enough for the text of a plot.
constexpr PrintOptions kNotebookPrintOptions = {
    .max_depth = 20, .max_length = 1000, .max_size = 1 << 20};

EvaluationResult evaluate_cell(Evaluator& evaluator, SourceText cell) {
  EvaluationRequest request{.print_options = kNotebookPrintOptions,
                            .style = PresentationStyle::kNotebook};
  if (std::optional<EvaluationResult> failure = read_request_forms(cell, request)) return *failure;
  return evaluator.evaluate_forms(std::move(request));
}

Json make_reply(const EvaluationResult& result, SourceText cell) {
  if (result.status == EvaluationResult::Status::kFailed)
    return {{"error", format_failure(result, cell)}};
  Json reply = {{"values", result.written_values}};
  if (!result.table_rows.empty()) {
    reply["table"] = {{"rows", result.table_rows}, {"row_count", result.table_row_count}};
  }
  if (!result.svg.empty()) reply["svg"] = result.svg;
  return reply;
}

void write_reply(const std::string& id, const Json& reply) {
  constexpr size_t kMaxPartSize = PIPE_BUF * 3 / 4;  // The rest is for `id`.
  const std::string text =
      reply.dump(-1, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace);
  // The last line starts with a brace.
  const std::string head = text.size() > kMaxPartSize ? text.substr(0, text.size() - 1) : "";
  for (size_t offset = 0; offset < head.size(); offset += kMaxPartSize)
    std::cout << id + '+' + head.substr(offset, kMaxPartSize) + '\n';
  std::cout << id + text.substr(head.size()) + '\n';
  std::cout.flush();
}

/// Takes stdin for the requests, and leaves an empty one for the cells.
std::FILE* take_standard_input() {
  std::FILE* requests = fdopen(fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0), "r");
  if (requests == nullptr || std::freopen("/dev/null", "r", stdin) == nullptr) {
    throw std::system_error(errno, std::generic_category(), "cannot read requests from stdin");
  }
  return requests;
}

bool read_line(std::FILE* input, std::string& line) {
  line.clear();
  int byte = 0;
  while ((byte = std::fgetc(input)) != EOF && byte != '\n') line += static_cast<char>(byte);
  return byte != EOF;
}

}  // namespace

int serve_notebook(Evaluator& evaluator) {
  std::signal(SIGINT, SIG_IGN);
  static std::FILE* const requests = take_standard_input();
  for (std::string line; read_line(requests, line);) {
    const Json request = Json::parse(line);
    Json reply;
    if (request.contains("code")) {
      const SourceText cell{request.at("name").get_ref<const std::string&>(),
                            request.at("code").get_ref<const std::string&>()};
      const EvaluationResult result = evaluate_cell(evaluator, cell);
      if (result.status == EvaluationResult::Status::kExited) return result.exit_code;
      reply = make_reply(result, cell);
    } else {
      reply["names"] = evaluator.list_visible_names();
    }
    write_reply(request.at("id").get<std::string>(), reply);
  }
  return 0;
}

}  // namespace alate
