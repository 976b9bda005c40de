"""Compares the numerical methods, JSON and .npy files with NumPy and Python on seeded inputs."""

import json

import numpy
import pytest


def evaluate_with_inputs(alate, tmp_path, expression, **inputs):
    """Returns the value of `expression` with `inputs` bound. Both directions use JSON."""
    path = tmp_path / "inputs.json"
    path.write_text(json.dumps(list(inputs.values()), default=numpy.ndarray.tolist))
    return json.loads(alate.run_program(f"""
        (write-json (apply (lambda ({" ".join(inputs)}) {expression})
                           (vector->list (read-json "{path}"))))""").stdout)


@pytest.mark.parametrize("size", [1, 7, 70])
def test_decompositions_match_numpy(alate, tmp_path, size):
    generator = numpy.random.default_rng(size)
    square, sides = generator.normal(size=(size, size)), generator.normal(size=(size, 3))
    design, targets = generator.normal(size=(3 * size, size)), generator.normal(size=3 * size)
    actual = evaluate_with_inputs(
        alate, tmp_path,
        """(cons* (linear-solve square sides) (least-squares design targets)
                  (call-with-values (lambda () (symmetric-eigen symmetric)) list))""",
        square=square, sides=sides, design=design, targets=targets, symmetric=square + square.T)
    eigenvalues, columns = numpy.linalg.eigh(square + square.T)
    eigenvectors = [row * numpy.sign(row[abs(row).argmax()]) for row in columns.T]
    expected = [numpy.linalg.solve(square, sides), numpy.linalg.lstsq(design, targets, None)[0],
                eigenvalues, eigenvectors]
    for actual_array, expected_array in zip(actual, expected, strict=True):
        numpy.testing.assert_allclose(actual_array, expected_array, rtol=1e-10, atol=1e-11)


def make_difficult_matrix(kind, size):
    generator = numpy.random.default_rng(size)
    square = generator.normal(size=(size, size))
    grades = numpy.logspace(0, -120, size)
    return {
        "zero": 0 * square,
        "repeated": numpy.eye(size) + 1,
        "low rank": square[:, :3] @ square[:, :3].T,
        "descending": (square + square.T) * numpy.outer(grades, grades),
        "ascending": (square + square.T) * numpy.outer(grades[::-1], grades[::-1]),
        "clustered": (numpy.diag(abs(numpy.arange(size) - size // 2)) + numpy.eye(size, k=1)
                      + numpy.eye(size, k=-1)),
        "sparse": (square + square.T) * (square * square.T > 2),
        "huge": 1e300 * (square + square.T),
        "tiny": 1e-300 * (square + square.T)}[kind]


@pytest.mark.parametrize("size", [2, 33, 150])
@pytest.mark.parametrize("kind", ["zero", "repeated", "low rank", "descending", "ascending",
                                  "clustered", "sparse", "huge", "tiny"])
def test_eigenvectors_are_orthonormal_and_diagonalize(alate, tmp_path, kind, size):
    matrix = make_difficult_matrix(kind, size)
    eigenvalues, rows = map(numpy.array, evaluate_with_inputs(
        alate, tmp_path, "(call-with-values (lambda () (symmetric-eigen matrix)) list)",
        matrix=matrix))
    assert (numpy.diff(eigenvalues) >= 0).all()
    numpy.testing.assert_allclose(rows @ rows.T, numpy.eye(size), rtol=0, atol=1e-13)
    numpy.testing.assert_allclose(rows @ matrix, eigenvalues[:, None] * rows, rtol=0,
                                  atol=1e-13 * abs(eigenvalues).max())


def test_least_squares_scales_each_column(alate, tmp_path):
    generator = numpy.random.default_rng(3)
    design, targets = generator.normal(size=(1000, 3)), generator.normal(size=(1000, 2))
    scales, target_scales = numpy.array([1e-200, 1, 1e200]), numpy.array([1e100, 1e-100])
    actual = evaluate_with_inputs(alate, tmp_path, "(least-squares design targets)",
                                  design=design * scales, targets=targets * target_scales)
    numpy.testing.assert_allclose(numpy.array(actual) * scales[:, None] / target_scales,
                                  numpy.linalg.lstsq(design, targets, None)[0], rtol=1e-10)


def test_linear_interpolation_matches_numpy(alate, tmp_path):
    generator = numpy.random.default_rng(1)
    xs, ys = numpy.sort(generator.normal(size=40)), generator.normal(size=40)
    points = numpy.append(xs, generator.uniform(xs[0], xs[-1], 300))
    actual = evaluate_with_inputs(alate, tmp_path, "(interpolate xs ys points)",
                                  xs=xs, ys=ys, points=points)
    numpy.testing.assert_allclose(actual, numpy.interp(points, xs, ys), rtol=0, atol=1e-15)


def test_json_round_trip_preserves_values(alate, tmp_path):
    document = {"integers": [0, -2**63, 2**64 - 1, 2**64 + 1, -10**300 - 1], "": {}, "empty": [],
                "floats": [1.0, -0.0, 0.1, 1e22, 5e-324], "text": 'a,"\\\n\0é😀',
                "nested": [{"null": None, "flags": [True, False]}, "null"]}
    assert repr(evaluate_with_inputs(alate, tmp_path, "value", value=document)) == repr(document)


def test_npy_round_trip_preserves_arrays(alate, tmp_path):
    cube = numpy.random.default_rng(2).uniform(0, 100, (2, 3, 4))
    arrays = [cube.astype(dtype) for dtype in "u1 i1 u2 >i2 u4 i4 u8 i8 f4 f8 >f8".split()]
    arrays += [numpy.asfortranarray(cube), numpy.array([numpy.nan, -numpy.inf]), numpy.zeros(0),
               numpy.zeros((2, 0)), numpy.arange(20000)]
    paths = [tmp_path / f"{index}.npy" for index in range(len(arrays))]
    for path, array in zip(paths, arrays):
        numpy.save(path, array)
    alate.run_program("".join(f'(write-npy (read-npy "{path}") "{path}.copy")' for path in paths))
    for path, expected in zip(paths, arrays):
        numpy.testing.assert_array_equal(
            numpy.load(f"{path}.copy"), expected.astype(expected.dtype.name), strict=True)


def test_npy_files_have_the_documented_layout(alate, tmp_path):
    numpy.save(tmp_path / "input.npy", numpy.array([[1.0, 2.0], [3.0, 4.0]]).T)
    result = alate.run_program(f"""
        (write (read-npy "{tmp_path}/input.npy"))
        (write-npy '((1 2) #(3 1/2)) "{tmp_path}/floats.npy")
        (write-npy '({2**60 + 1}) "{tmp_path}/integers.npy")
        (guard (raised (#t #f)) (write-npy '((1) (2 3)) "{tmp_path}/integers.npy"))""")
    assert result.stdout == "#(#f64(1.0 3.0) #f64(2.0 4.0))"
    assert numpy.load(tmp_path / "floats.npy").tolist() == [[1, 2], [3, 0.5]]
    assert numpy.load(tmp_path / "integers.npy").tolist() == [2**60 + 1]


def test_directory_files_returns_sorted_names(alate, tmp_path):
    names = ["b.csv", ".hidden", "é", "a"]
    for name in names:
        (tmp_path / "listed" / name).mkdir(parents=True)
    assert evaluate_with_inputs(alate, tmp_path, "(directory-files path)",
                                path=str(tmp_path / "listed")) == sorted(names)
