#include "compiler/syntax/reader.h"

#include <gmock/gmock.h>

#include "value/error.h"

namespace alate {
namespace {

using testing::StartsWith;

/// Returns the written form of each datum in `text`, or the message of the error.
std::string read_and_write(std::string_view text) {
  Arena arena;
  std::string result;
  try {
    for (const Syntax* datum : Reader(arena, text, {intern_file_name("f"), 1, 1}).read_all_data()) {
      result += (result.empty() ? "" : " ") + format_syntax(*datum);
    }
  } catch (const SchemeError& error) {
    return error.message;
  }
  return result;
}

TEST(ReaderTest, ReadsEachKindOfDatum) {
  EXPECT_EQ(read_and_write("#true #F #x1f -1/2 1.5e-300 + ... a.b"),
            "#t #f 31 -1/2 1.5e-300 + ... a.b");
  EXPECT_EQ(read_and_write(R"(#\( #\space #\x41 #\λ |a b|)"), R"(#\( #\space #\A #\λ |a b|)");
  EXPECT_EQ(read_and_write("(a . (b . c)) [a] #(1) #u8(2) #f64(3)"),
            "(a b . c) (a) #(1) #u8(2) #f64(3.0)");
  EXPECT_EQ(read_and_write("\"a\\x42;\\t\\  \n  c\""), R"("aB\tc")");
  EXPECT_EQ(read_and_write("#5=(a #(#5#) . #5#)"), "#0=(a #(#0#) . #0#)");
}

TEST(ReaderTest, SkipsCommentsAndDirectives) {
  EXPECT_EQ(read_and_write("#!/bin/alate\n;a\n#|a #|b|#|# (#;(x) A #;y) #!fold-case B"), "(A) b");
}

TEST(ReaderTest, AcceptsWhatEditorsSave) {
  EXPECT_EQ(read_and_write("\uFEFF(a\u00A0b) ;c\r\"d\r\ne\"\x1A"), R"((a b) "d\ne")");
}

TEST(ReaderTest, ReportsThePositionAndCause) {
  EXPECT_EQ(read_and_write("(a\r\n λ (b"), "f:2:4: unexpected end of input: missing closing )");
  EXPECT_EQ(read_and_write("a\r(b]"), "f:2:3: unexpected closing ]");
  EXPECT_THAT(read_and_write("(a . b c)"), StartsWith("f:1:8: more than one datum"));
  EXPECT_THAT(read_and_write("#u8(256)"), StartsWith("f:1:1: an element of #u8"));
  EXPECT_THAT(read_and_write("#1#"), StartsWith("f:1:1: the datum label #1 is not defined"));
  EXPECT_THAT(read_and_write("\"caf\xE9\""), StartsWith("f:1:1: the text is not valid UTF-8"));
  EXPECT_THAT(read_and_write("“a”"), StartsWith("f:1:1: “a” has a typographic quote"));
  EXPECT_THAT(read_and_write(R"("C:\data")"), StartsWith("f:1:5: invalid escape sequence"));
}

TEST(ReaderTest, LimitsNesting) {
  EXPECT_THAT(read_and_write(std::string(5'000'000, '(')), testing::HasSubstr("nested too deeply"));
}

TEST(ReaderTest, WaitsForTheEndOfAToken) {
  Heap heap;
  bool folds_case = false;
  std::string_view text = "12 34";
  EXPECT_EQ(parse_port_datum(heap, text, false, folds_case), Value::from_fixnum(12));
  EXPECT_EQ(parse_port_datum(heap, text, false, folds_case), std::nullopt);
  EXPECT_EQ(parse_port_datum(heap, text, true, folds_case), Value::from_fixnum(34));
  EXPECT_EQ(parse_port_datum(heap, text, true, folds_case), kEof);
}

}  // namespace
}  // namespace alate
