# GeoJSON in NAD27 moved every site by 92 m

- **Cause.** GDAL exports in the layer's datum by default, and names it in the `crs` member, which RFC 7946 dropped and the reader ignored.
- **Fix.** A `crs` on the collection, a feature or a geometry must be WGS 84, or one of the datums within 3 m of it. Anything else
  is refused by name. A MultiPoint or GeometryCollection of one point, and empty coordinates, now read like a Point and like null.
- **Rejected.** Converting needs PROJ and its grid files, without which it silently falls back to a shift that is itself metres off.
- **Tests.** `SiteFile.RefusesGeoJsonInAnotherCoordinateSystem` and `ReadsEachGeoJsonFormOfAPointOnWgs84`.
