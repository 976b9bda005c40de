"""Reads generated CSV files whose tables are known, clean and with titles or trailers."""

import json
import random
import re
from dataclasses import dataclass

FILE_COUNT = 15000
NAMES = ["rule", "verdict", "Day", "Open", "Notional", "Symbol", "Comment", "Kurs", "Datum",
         "ticker", "price", "qty", "sector", "Date"]
WORDS = ["IBM", "AAPL", "BP", "Apple Inc", "Bank of New York Mellon", "Pass", "late", "Energy",
         "Rio Tinto"]
TITLES = [["Risk report"], ["Desk", "FX"], ["Account:", "ABC"], ["As of", "2027-01-08"],
          ["Stand", "2027-01-08"], ["Currency", "USD"], ["From", "2027-01-04", "To", "2027-01-06"],
          ["# Source vendor"], ["Fonds", "Alpha", "Q1"]]
TRAILERS = ["End of report", "Fin du rapport", "Quelle Bloomberg", "Source: vendor", "Vertraulich"]


@dataclass
class GeneratedFile:
    text: str
    names: list
    rows: list

    def has_values(self):
        return any(cell[:1].isdigit() for row in self.rows for cell in row)

    def matches_table(self, table):
        """`table` is a list of the names and the rows."""
        def convert_cell(cell):
            return float(cell) if re.fullmatch(r"[\d.]+", cell) else cell

        return [["" if cell is False else cell for cell in row] for row in table] == [
            self.names, *([convert_cell(cell) for cell in row] for row in self.rows)]


def generate_cell(generator, kind, row_index, column_index):
    if column_index > 0 and generator.random() < 0.08:
        return ""
    if kind == "text":
        return generator.choice(WORDS)
    return f"{generator.uniform(1, 900):.2f}" if kind == "number" else f"2027-02-{row_index + 1:02}"


def add_titles_and_trailer(generator, lines):
    width = len(lines[0])
    is_padded = generator.random() < 0.7

    def pad_row(row):
        return row + [""] * (width - len(row)) if is_padded else row

    titles = [title for title in generator.sample(TITLES, generator.randint(1, 2))
              if len(title) <= width]
    if generator.random() < 0.4:
        titles.append([""])
    trailers = [[generator.choice(TRAILERS)]] if generator.random() < 0.15 else []
    return [*map(pad_row, titles), *lines, *map(pad_row, trailers)]


def generate_file(generator, is_clean):
    names = generator.sample(NAMES, generator.randint(2, 5))
    kinds = [generator.choice(["text", "number", "number", "date"]) for _ in names]
    rows = [[generate_cell(generator, kind, row_index, column_index)
             for column_index, kind in enumerate(kinds)]
            for row_index in range(generator.randint(4, 9))]
    lines = [names, *rows] if is_clean else add_titles_and_trailer(generator, [names, *rows])
    return GeneratedFile("".join(",".join(line) + "\n" for line in lines), names, rows)


def read_files(alate, tmp_path, files):
    """Returns the files that are refused, and those that are misread."""
    path = tmp_path / "texts.json"
    path.write_text(json.dumps([file.text for file in files]))
    results = json.loads(alate.run_program(f"""
        (define (read-text text)
          (guard (raised ((error-object? raised) (error-object-message raised)))
            (let ((table (read-csv (open-input-string text))))
              (vector-map list->vector
                          (list->vector (cons (table-column-names table) (table->rows table)))))))
        (write-json (vector-map read-text (read-json "{path}")))""").stdout)
    refused_files, misread_files = [], []
    for file, result in zip(files, results, strict=True):
        if isinstance(result, str):
            assert re.match(r"read-csv: row \d+, column \d+.*pass the option", result), file.text
            refused_files.append(file)
        elif not file.matches_table(result):
            misread_files.append(file)
    return refused_files, misread_files


def test_clean_files_are_read(alate, tmp_path):
    generator = random.Random(1)
    files = [generate_file(generator, is_clean=True) for _ in range(FILE_COUNT)]
    refused_files, misread_files = read_files(alate, tmp_path, files)
    assert [file.text for file in misread_files] == []
    assert len(refused_files) < 19, [file.text for file in refused_files]


def test_titles_and_trailers_are_skipped_or_raise(alate, tmp_path):
    generator = random.Random(1)
    files = [generate_file(generator, is_clean=False) for _ in range(FILE_COUNT)]
    refused_files, misread_files = read_files(alate, tmp_path, files)
    assert len(refused_files) < 0.4 * FILE_COUNT
    for file in misread_files:
        # A full-width title directly above a table of only text has the bytes of a clean file.
        upper_text = file.text.partition(",".join(file.names) + "\n")[0]
        last_title = upper_text.splitlines()[-1].split(",")
        assert not file.has_values() and any(last_title), file.text
        assert any(len(title) == len(file.names) and ",".join(title) in upper_text
                   for title in TITLES), file.text


def test_dropping_totals_keeps_each_position_that_the_grand_total_includes(alate, tmp_path):
    generator = random.Random(7)
    names = ["Swap", "Cap", "Floor", "Total Return Swap", "Total Bond Market", "Swaption"]
    expected_lines = []
    for index in range(400):
        lines, positions, has_subtotals = ["product,notional"], [], generator.random() < 0.4
        for desk in ["Rates", "FX", "Credit"][:generator.randint(2, 3)]:
            rows = [(generator.choice(names), generator.choice([1000, 2000, 3000, 5000]))
                    for _ in range(generator.randint(2, 3))]
            positions += rows
            lines += [f"{name},{notional}" for name, notional in rows]
            lines += [f"{desk} Total,{sum(notional for _, notional in rows)}"] * has_subtotals
        lines.append(f"Total,{sum(notional for _, notional in positions)}")
        (tmp_path / f"{index}.csv").write_text("\n".join(lines))
        expected_lines.append(f"#({' '.join(str(notional) for _, notional in positions)})")
    assert alate.evaluate(f"""
        (do ((index 0 (+ index 1))) ((= index 400))
          (let ((path (format "{tmp_path}/~a.csv" index)))
            (write (table-column (read-csv path '() '((total-rows . drop))) 'notional))
            (newline)))""").splitlines() == expected_lines
