"""Exchanges CSV and SVG files with Python's standard readers and writers."""

import os
import csv
import random
from xml.etree import ElementTree

import pytest

TEXT = "name;price\r\nCafé;7,50\r\n"


@pytest.mark.parametrize("encoding, options", [
    ("utf-8", ""), ("utf-8-sig", ""), ("utf-16", ""), ("cp1252", '(encoding . "windows-1252")')])
def test_read_csv_decodes_file(alate, tmp_path, encoding, options):
    path = tmp_path / "prices.csv"
    path.write_bytes(TEXT.encode(encoding))
    assert alate.evaluate(f"""(table->rows (read-csv "{path}" '() '({options})))""") == (
        '(("Café" 7.5))')


def test_read_csv_locates_invalid_utf8(alate, tmp_path):
    path = tmp_path / "prices.csv"
    path.write_bytes(TEXT.encode("cp1252"))
    message = alate.evaluate(
        f'(guard (raised (#t (error-object-message raised))) (read-csv "{path}"))')
    assert f"{path}: row 2, column 1 (name): byte 0xe9 is not valid UTF-8" in message


def test_write_csv_keeps_text_from_being_a_formula(alate, tmp_path):
    path = tmp_path / "output.csv"
    alate.run_program(rf"""
        (write-csv (make-table '((=text "=SUM(A1)" "@x" "+1" "a,\"b\"\nc" "0700")
                                 (number -1 -2.5 1/4 #f +nan.0)))
                   "{path}")""")
    with path.open(newline="") as file:
        assert list(csv.reader(file)) == [
            ["'=text", "number"], ["'=SUM(A1)", "-1"], ["'@x", "-2.5"], ["'+1", "0.25"],
            ['a,"b"\nc', ""], ["0700", "NaN"]]


def test_histogram_svg_has_every_value_and_a_literal_title(alate, tmp_path):
    path = tmp_path / "histogram.svg"
    alate.run_program(rf'(write-histogram-svg (iota 100) "{path}" "P&L <b>€\x1;</b>" 4)')
    namespaces = {"": "http://www.w3.org/2000/svg"}
    image = ElementTree.parse(path)
    assert image.find("text", namespaces).text == "P&L <b>€ </b>"
    tooltips = [title.text for title in image.findall("rect/title", namespaces)]
    assert [tooltip.split(": ")[1] for tooltip in tooltips] == ["25"] * 4


@pytest.mark.parametrize("delimiter", ",;\t")
@pytest.mark.parametrize("quoting", [csv.QUOTE_MINIMAL, csv.QUOTE_NONNUMERIC, csv.QUOTE_ALL])
def test_random_rows_survive_reading_and_writing(alate, tmp_path, delimiter, quoting):
    generator = random.Random(1)

    def draw_text():
        characters = generator.choices('ab é",;\t\r\n', k=generator.choice([0, 3, 20, 150]))
        return f"x{''.join(characters)}y"

    rows = [["text", "count", "price", "note"]]
    rows += [[draw_text(), index - 9, generator.gauss(0, 99), draw_text()] for index in range(2000)]
    source, target = tmp_path / "source.csv", tmp_path / "target.csv"
    with source.open("w", newline="", encoding="utf-8") as file:
        csv.writer(file, delimiter=delimiter, quoting=quoting).writerows(rows)
    alate.evaluate(f'(write-csv (read-csv "{source}") "{target}")')
    with target.open(newline="", encoding="utf-8") as file:
        assert list(csv.reader(file)) == [list(map(str, row)) for row in rows]


def test_invalid_utf8_in_a_textual_port_or_a_file_name_raises(alate):
    path = alate.create_path("names")
    path.mkdir()
    (path / os.fsdecode(b"caf\xe9")).touch()
    (path / "cash.csv").write_bytes("currency,amount\n\u00a3,100\n".encode("windows-1252"))
    assert alate.evaluate(f"""
        (define (read-file procedure) (call-with-input-file "{path}/cash.csv" procedure))
        (define (read-lines port) (read-line port) (read-line port))
        (define (read-table port) (read-csv port '() '((encoding . "windows-1252"))))
        (list (guard (raised ((read-error? raised) 'line)) (read-file read-lines))
              (guard (raised ((file-error? raised) 'name)) (directory-files "{path}"))
              (table->rows (read-file read-table)))""") == '(line name (("\u00a3" 100)))'
