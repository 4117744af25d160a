use super::*;
use crate::hash::Hasher;

fn scalar(seed: usize) -> Scalar {
    Hasher::new("test").with(seed.to_be_bytes()).scalar()
}

fn point(logarithm: &Scalar) -> AffinePoint {
    ProjectivePoint::mul_by_generator(logarithm).to_affine()
}

#[test]
fn agrees_with_the_library_at_every_width() {
    let edges =
        [Scalar::ZERO, Scalar::ONE, -Scalar::ONE, Scalar::from(u128::MAX), Scalar::from(1u128 << 127)];
    let generator = AffinePoint::GENERATOR;
    let mut terms: Vec<_> = [generator, -generator, generator, AffinePoint::IDENTITY]
        .into_iter()
        .flat_map(|point| edges.map(|edge| (point, edge)))
        .collect();
    terms.extend((0..4096).map(|i| (point(&scalar(i)), scalar(!i))));
    let products: Vec<_> = terms.iter().map(|(point, scalar)| *point * scalar).collect();
    for count in (0..=20).chain((5..=12).map(|power| 1 << power)) {
        let expected: ProjectivePoint = products[..count].iter().sum();
        assert_eq!(sum_of_products(&terms[..count]), expected);
        assert!(Processor::detect().is_none_or(|it| sum_of_products_on(it, &terms[..count]) == expected));
    }
}

/// Small multiples of one point meet their equals and their opposites at every step, and so do their sums.
#[test]
fn points_that_coincide_or_cancel_are_added_rightly() {
    let logarithms = [1u64, 2, 3].map(Scalar::from).map(|it| [it, -it]);
    let points: Vec<_> = logarithms.as_flattened().iter().map(|it| (*it, point(it))).collect();
    for count in (1..60).chain([300, 1_500]) {
        let (mut terms, mut expected) = (Vec::new(), Scalar::ZERO);
        for index in 0..count {
            let draw = scalar(count << 16 | index).to_bytes();
            let (logarithm, point) = points[usize::from(draw[0]) % points.len()];
            let factor = scalar(usize::from(draw[1]) % 3);
            terms.push((point, factor));
            expected += logarithm * factor;
        }
        assert_eq!(sum_of_products(&terms), ProjectivePoint::mul_by_generator(&expected), "{count} terms");
    }
}

/// These have the same y and another x, so the line through them is level, which is no special case.
#[test]
fn a_point_and_its_image_under_the_endomorphism_are_added_rightly() {
    let (first, second) = (ProjectivePoint::GENERATOR, ProjectivePoint::GENERATOR.endomorphism());
    let terms = [first, second].map(|point| (point.to_affine(), scalar(0)));
    assert_eq!(sum_of_products(&terms), (first + second) * scalar(0));
}

#[test]
fn a_table_gives_the_products_that_libsecp256k1_does() {
    let powers = std::iter::successors(Some(Scalar::ONE), |power| Some(power + power)).take(256);
    let edges = powers.flat_map(|power| [power, -power, power - Scalar::ONE]);
    let scalars: Vec<_> = edges.chain((0..300).map(scalar)).collect();
    let point = Point::generator().times(&scalar(0)).unwrap();
    let expected: Vec<_> = scalars.iter().map(|scalar| point.times(scalar)).collect();
    for width in 4..=9 {
        assert_eq!(table::Table::new(point, width).times_each(&scalars), expected, "width {width}");
    }
    let tables = Tables::default();
    for _narrow_then_wide_then_kept in 0..3 {
        tables.of(Point::generator());
        assert_eq!(tables.of(point).times_each(&scalars), expected);
    }
}

/// Small coefficients make sums double, cancel and pass through infinity.
#[test]
fn polynomials_of_points_have_the_values_of_their_logarithms() {
    let of = |logarithm: &Scalar| Point::generator().times(logarithm);
    let value = |x: u32, logarithms: &[Scalar]| {
        of(&logarithms.iter().rev().fold(Scalar::ZERO, |sum, next| sum * Scalar::from(x) + next))
    };
    let small = |seed| Scalar::from(u32::from(scalar(seed).to_bytes()[0] % 7)) - Scalar::from(3u32);
    let mut all: Vec<Vec<_>> =
        (0..300).map(|i| (0..i % 6).map(|degree| small(i << 8 | degree)).collect()).collect();
    all.extend([1, 2, 67, 128].map(|length| (0..length).map(scalar).collect()));
    for logarithms in &all {
        let coefficients: Vec<_> = logarithms.iter().map(|it| of(it).map(Finite::from)).collect();
        let count = logarithms.len().max(5);
        let expected: Vec<_> = (1..=count as u32).map(|x| value(x, logarithms)).collect();
        assert_eq!(to_points(polynomials::images(&coefficients).take(count).collect()), expected);
    }
    all.iter_mut().for_each(|logarithms| logarithms.retain(|it| *it != Scalar::ZERO));
    let lists: Vec<Vec<_>> = all.iter().map(|it| it.iter().filter_map(of).collect()).collect();
    for x in [1, 2, 3, 100, 127, 128] {
        let values = to_points(polynomials::evaluate(x, &Vec::from_iter(lists.iter().map(Vec::as_slice))));
        assert_eq!(values, Vec::from_iter(all.iter().map(|it| value(x, it))), "at {x}");
    }
}
