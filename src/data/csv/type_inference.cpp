#include "data/csv/type_inference.h"

#include "data/errors.h"
#include "data/printer.h"

namespace alate {
namespace {

std::string_view load_first_cell(const CsvTableView& table, size_t index, CellTrait trait) {
  return table.read_row(table.columns[index].get_first_row(trait))[index].text;
}

[[noreturn]] void reject_stray_text(const CsvTableView& table, size_t index) {
  const CsvCursor row = table.columns[index].get_first_row(kCellText);
  const std::vector<CsvField> fields = table.read_row(row);
  const bool has_number = std::ranges::any_of(
      fields, [](const CsvField& field) { return classify_cell(field.text) & kCellNumber; });
  std::string alternative;
  if (row.offset < table.layout.first_row_with_numbers.offset) {
    alternative =
        fmt::format("; if this row is part of the header, pass the option (header-rows . {})",
                    table.layout.row_count_above_numbers);
  } else if (!has_number || classify_total_label(fields[index].text) != TotalLabel::kNone) {
    alternative = table.suggest_footer_option(row);
  }
  table.throw_cell_error(
      row, index,
      fmt::format("\"{:.60}\" is not a number, unlike {} other cells of the column; "
                  "correct it, or pass the column type ({} . string){}",
                  fields[index].text, table.columns[index].number_count,
                  format_value(table.get_name(index)), alternative));
}

/// Whether quotes around all the cells of a column mean that it is text. They mean nothing in a
/// file that quotes every field.
enum class QuoteRule : uint8_t { kNeverText, kTextIfNameIsQuoted, kAlwaysText };

bool is_bare(const CsvField& name) { return !name.is_quoted && !name.text.empty(); }

QuoteRule detect_quote_rule(const CsvTableView& table, std::span<const CsvField> header) {
  if (table.layout.is_literal) return QuoteRule::kAlwaysText;
  if (std::ranges::any_of(table.columns, &CsvColumn::has_unquoted_value))
    return QuoteRule::kTextIfNameIsQuoted;
  if (std::ranges::none_of(header, is_bare)) return QuoteRule::kNeverText;
  const bool has_text = std::ranges::any_of(table.columns, [](const CsvColumn& column) {
    return column.has_trait(kCellText | kCellIdentifier);
  });
  return has_text ? QuoteRule::kTextIfNameIsQuoted : QuoteRule::kAlwaysText;
}

void infer_types(const CsvTableView& table) {
  const std::vector<CsvField> header = table.read_row(table.layout.header);
  const QuoteRule quote_rule = detect_quote_rule(table, header);
  for (size_t index = 0; index < table.columns.size(); ++index) {
    CsvColumn& column = table.columns[index];
    if (column.type != CsvColumnType::kInferred) continue;
    // The quotes may be there only to protect the commas of numbers.
    const bool needs_quotes =
        column.has_trait(kCellHasComma) && !column.has_needless_quotes && !table.layout.is_literal;
    const bool is_quoted_text =
        !column.has_unquoted_value && !needs_quotes &&
        (quote_rule == QuoteRule::kAlwaysText ||
         (quote_rule == QuoteRule::kTextIfNameIsQuoted && header[index].is_quoted));
    if (!column.has_values) {
      const bool is_padding = table.has_empty_header_cell(index);
      column.type = is_padding ? CsvColumnType::kSkip : CsvColumnType::kNumber;
    } else if ((column.traits == 0 && !column.has_ambiguous_marker && !is_quoted_text) ||
               (column.traits == kCellFractional && column.has_non_finite_number)) {
      column.type = CsvColumnType::kNumber;
    } else {
      const bool are_numbers_quoted =
          quote_rule != QuoteRule::kNeverText && !column.has_unquoted_number && !needs_quotes;
      if (column.has_stray_text() && !are_numbers_quoted) reject_stray_text(table, index);
      const bool is_numeric = column.looks_numeric(table.layout.delimiter) && !is_quoted_text;
      column.type = is_numeric ? CsvColumnType::kNumber : CsvColumnType::kString;
    }
  }
}

void reject_ambiguity(const CsvTableView& table, size_t index, CellTrait trait) {
  if (!table.columns[index].has_trait(trait)) return;
  table.throw_cell_error(
      table.columns[index].get_first_row(trait), index,
      fmt::format("\"{}\" is ambiguous: it has either a decimal or a thousands separator; pass "
                  "the option (decimal . #\\.) or (decimal . #\\,)",
                  load_first_cell(table, index, trait)));
}

void reject_ticks(const CsvTableView& table, size_t index, uint32_t file_traits) {
  const CsvColumn& column = table.columns[index];
  if (!column.has_trait(kCellMayBeTicks) || (file_traits & kCellHasApostropheGroup) != 0) return;
  table.throw_cell_error(
      column.get_first_row(kCellMayBeTicks), index,
      fmt::format("\"{}\" is ambiguous: it is a price in 32nds, or has a thousands separator; pass "
                  "the column type ({} . string), or the option (decimal . #\\.) for thousands",
                  load_first_cell(table, index, kCellMayBeTicks),
                  format_value(table.get_name(index))));
}

/// Decides by the column's own cells, then by the `file_traits` of all numeric columns, and then
/// by the delimiter.
char infer_decimal_separator(const CsvTableView& table, size_t index, uint32_t file_traits) {
  constexpr uint32_t kEvidence = kCellNeedsDecimalPoint | kCellNeedsDecimalComma;
  const CsvColumn& column = table.columns[index];
  if ((column.traits & kEvidence) == kEvidence) {
    table.throw_cell_error(
        column.get_first_row(kCellNeedsDecimalComma), index,
        fmt::format("\"{}\" has a decimal comma, but \"{}\" in row {} has a decimal point",
                    load_first_cell(table, index, kCellNeedsDecimalComma),
                    load_first_cell(table, index, kCellNeedsDecimalPoint),
                    column.get_first_row(kCellNeedsDecimalPoint).row_number));
  }
  const uint32_t evidence = (column.has_trait(kEvidence) ? column.traits : file_traits) & kEvidence;
  if (evidence == kCellNeedsDecimalPoint) return '.';
  if (evidence == kCellNeedsDecimalComma) {
    // Between commas, another column's quoted "1,2" may as well be a list. Without any comma,
    // 12.345.678 may be an identifier.
    const bool is_weak = table.layout.delimiter == ',' ||
                         (table.layout.delimiter != ';' && (file_traits & kCellHasComma) == 0);
    if (is_weak && !column.has_trait(kEvidence)) {
      reject_ambiguity(table, index, kCellAmbiguousPoint);
      reject_ambiguity(table, index, kCellAmbiguousComma);
    }
    return ',';
  }
  if (evidence == kEvidence || table.layout.delimiter == ';')
    reject_ambiguity(table, index, kCellAmbiguousPoint);
  if (evidence == kEvidence || (table.layout.delimiter != ';' && table.layout.delimiter != ',')) {
    reject_ambiguity(table, index, kCellAmbiguousComma);
  }
  return table.layout.delimiter == ';' ? ',' : '.';
}

}  // namespace

void resolve_column_types(const CsvTableView& table, std::optional<char> decimal_separator) {
  infer_types(table);
  uint32_t file_traits = 0;
  for (const CsvColumn& column : table.columns) {
    if (column.is_numeric()) file_traits |= column.traits;
  }
  for (size_t index = 0; index < table.columns.size(); ++index) {
    CsvColumn& column = table.columns[index];
    if (!column.is_numeric()) continue;
    if (!decimal_separator) reject_ticks(table, index, file_traits);
    column.decimal_separator =
        decimal_separator ? *decimal_separator : infer_decimal_separator(table, index, file_traits);
    if (column.type != CsvColumnType::kNumber) continue;
    const uint32_t fraction_traits =
        kCellFractional |
        (column.decimal_separator == '.' ? kCellAmbiguousPoint : kCellAmbiguousComma);
    column.type =
        column.has_trait(fraction_traits) ? CsvColumnType::kFloat : CsvColumnType::kInteger;
  }
}

}  // namespace alate
