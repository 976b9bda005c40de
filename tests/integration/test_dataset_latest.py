"""`dataset-latest` returns the greatest name, whatever the order of the puts."""

import random


def format_name(prefix, version):
    elements = (f'"{element}"' if isinstance(element, str) else str(element) for element in version)
    return f"({' '.join([prefix, *elements])})"


def test_random_versions_agree_with_the_order_of_tuples(alate):
    generator = random.Random(1)
    client = alate.start_repl()
    for index in range(40):
        columns = [generator.choice([(-1, 2, 2.5, 9, 10, 100), ("2027-01-09", "2027-01-10", "9")])
                   for _ in range(3)]
        versions = [tuple(map(generator.choice, columns[:generator.randrange(4)]))
                    for _ in range(generator.randrange(1, 12))]
        for version in versions:
            client.evaluate(f"(dataset-put! '{format_name(f'p{index}', version)} 0)")
        assert client.evaluate(f"(dataset-latest '(p{index}))") == format_name(f"p{index}",
                                                                               max(versions))


def test_strings_symbols_and_names_without_an_order(alate):
    assert alate.evaluate("""
        (for-each (lambda (name) (dataset-put! name 0))
                  '("rates-b" "rates-a" (desk fx) (desk credit) (mixed 1) (mixed "2")
                    (tie 1) (tie 1.0) (nan +nan.0) (nan 1) (older 1 "a") (older 1 2) (older 2)
                    (dropped 1) (dropped 2)))
        (dataset-drop! '(dropped 2))
        (map (lambda (prefix)
               (guard (raised ((dataset-error? raised) 'raised)) (dataset-latest prefix)))
             '("rates-" (desk) (mixed) (tie) (nan) (older) (dropped) (absent)))""") == (
        '("rates-b" (desk fx) raised raised raised (older 2) (dropped 1) raised)')
