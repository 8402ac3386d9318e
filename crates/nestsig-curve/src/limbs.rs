//! What the fields of the vector back ends have in common: all that treats each limb alike.

/// Implements the part of `Field` that needs only `from_words`, `to_words` and the `lanes` module.
macro_rules! implement_lane_access {
    () => {
        const ZERO: Self = Self([Lanes::ZERO; _]);
        const ONE: Self = {
            let mut one = Self::ZERO;
            one.0[0] = Lanes::splat(1);
            one
        };

        #[inline(always)]
        fn run_with_features<Output>(operation: impl FnOnce() -> Output) -> Output {
            lanes::run_with_features(operation)
        }

        #[inline(always)]
        fn splat([w0, w1, w2, w3]: Words) -> Self {
            let splat = Lanes::splat;
            Self::from_words([splat(w0), splat(w1), splat(w2), splat(w3)])
        }

        #[inline(always)]
        fn get_first_lane(self) -> Words {
            self.to_words().map(Lanes::get_first_lane)
        }

        #[inline(always)]
        fn load_coordinates(points: &[&Point; LANE_COUNT]) -> (Self, Self) {
            let [x0, x1, x2, x3, y @ ..] = lanes::load_words(points);
            (Self::from_words([x0, x1, x2, x3]), Self::from_words(y))
        }

        #[inline(always)]
        fn select_coordinates(window: &SecretWindow, indices: [u64; LANE_COUNT]) -> (Self, Self) {
            let [x0, x1, x2, x3, y @ ..] = lanes::select_words(window, indices);
            (Self::from_words([x0, x1, x2, x3]), Self::from_words(y))
        }

        #[inline(always)]
        fn store_points(x: &Self, y: &Self) -> [Point; LANE_COUNT] {
            lanes::store_words(x.to_words(), y.to_words())
        }

        #[inline(always)]
        fn find_zeros(self) -> Mask {
            let [w0, w1, w2, w3] = self.to_words();
            (w0 | w1 | w2 | w3).find_zeros()
        }

        #[inline(always)]
        fn blend(mut self, mask: Mask, other: Self) -> Self {
            for index in 0..self.0.len() {
                self.0[index] = self.0[index].blend(mask, other.0[index]);
            }
            self
        }

        #[inline(always)]
        fn swap_lanes(mut self, distance: usize) -> Self {
            for limb in &mut self.0 {
                *limb = limb.swap_lanes(distance);
            }
            self
        }
    };
}

/// Implements each `$left $operator impl Into<$loose>` limb by limb.
macro_rules! implement_limbwise_operators {
    ($loose:ty: $($operator:ident::$method:ident for $left:ty),*) => {
        $(impl<Right: Into<$loose>> std::ops::$operator<Right> for $left {
            type Output = $loose;

            #[inline(always)]
            fn $method(self, other: Right) -> $loose {
                let (left, mut result) = (<$loose>::from(self), other.into());
                for index in 0..left.0.len() {
                    result.0[index] = left.0[index].$method(result.0[index]);
                }
                result
            }
        })*
    };
}

pub(crate) use {implement_lane_access, implement_limbwise_operators};
