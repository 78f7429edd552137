openapi: 3.0.3
info:
  title: Ridgeline gateway API
  version: "1"
  description: Any gateway serves any camera. See api.md for behavior and limits.
servers:
  - url: http://127.0.0.1:8080
security:
  - bearer: []
  - query: []
  - cookie: []

paths:
  /api/v1/session:
    post:
      operationId: logIn
      summary: Log in, and set the session cookie
      security: []
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name, password]
              properties:
                name: {type: string}
                password: {type: string, format: password}
            example: {name: dispatcher, password: password}
      responses:
        "200": {$ref: "#/components/responses/Session"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: getSession
      summary: Describe the caller
      responses:
        "200": {$ref: "#/components/responses/Session"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: logOut
      summary: End each session that the request presents, on every gateway, and clear the cookie
      security: []
      responses:
        "200": {description: An empty object}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/gateways:
    get:
      operationId: listGateways
      summary: List the gateways' origins, any of which takes a login
      security: []
      responses:
        "200":
          description: The origins
          content:
            application/json:
              schema:
                type: object
                properties:
                  gateways: {type: array, items: {type: string, format: uri}}

  /api/v1/groups:
    get:
      operationId: getGroups
      summary: Get the caller's camera groups, which every gateway holds
      responses:
        "200": {$ref: "#/components/responses/Groups"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: setGroups
      summary: Replace the caller's groups, or give 409 if `version` is not the current one
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Groups"}
            example: {version: 0, groups: [{name: North, cameras: [3, 4]}]}
      responses:
        "200": {$ref: "#/components/responses/Groups"}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/stream:
    get:
      operationId: openStream
      summary: Open a WebSocket for the viewer protocol in wired-protocol.md
      parameters:
        - name: archive_only
          in: query
          description: The client will only read the archive, so a gateway that admits no more live streams accepts it.
          schema: {type: boolean, default: false}
      responses:
        "101": {description: The connection is now a WebSocket}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/cameras:
    get:
      operationId: listCameras
      summary: List every camera, by id
      responses:
        "200":
          description: The cameras
          content:
            application/json:
              schema:
                type: object
                properties:
                  cameras: {type: array, items: {$ref: "#/components/schemas/Camera"}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/cameras/{id}:
    parameters: [$ref: "#/components/parameters/CameraId"]
    get:
      operationId: getCamera
      summary: Describe one camera
      responses:
        "200": {$ref: "#/components/responses/Camera"}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/cameras/{id}/pin:
    parameters: [$ref: "#/components/parameters/CameraId"]
    put:
      operationId: pinCamera
      summary: Give the camera priority in the mesh (operator role)
      responses:
        "200": {$ref: "#/components/responses/Camera"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: unpinCamera
      summary: Remove the pin (operator role)
      responses:
        "200": {$ref: "#/components/responses/Camera"}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/cameras/{id}/steering:
    parameters: [$ref: "#/components/parameters/CameraId"]
    post:
      operationId: steerCamera
      summary: Pan, tilt or zoom, and hold the camera for 30 s (operator role)
      description: >-
        After command_expired or camera_held, the command was not applied. After command_unconfirmed or superseded, it
        may have been. An aim that the camera cannot show fails with steering_failed. release ends a move, but not an aim
        or a preset. command_expired has "Retry-After: 0" if a slow camera's preset lookup took the time; repeat the
        command within 3 s, with a new sequence.
      parameters:
        - name: sent_at
          in: query
          description: When the client sent the request, by the clock of this gateway's status. It expires 1 s later.
          schema: {type: string, format: date-time}
      requestBody:
        required: true
        content:
          application/json:
            example: {action: aim, bearing_deg: 215}
            schema:
              type: object
              required: [action]
              properties:
                action: {type: string, enum: [move, stop, release, aim, go_to_preset, save_preset, remove_preset]}
                pan: {type: number, minimum: -1, maximum: 1, description: "For move, which lasts 1 s. Positive is right."}
                tilt: {type: number, minimum: -1, maximum: 1, description: For move. Positive is up.}
                zoom: {type: number, minimum: -1, maximum: 1, description: For move. Positive is in.}
                bearing_deg: {type: number, minimum: 0, maximum: 360, description: For aim. An omitted angle stays.}
                tilt_deg: {type: number, minimum: -90, maximum: 90}
                field_of_view_deg: {type: number, minimum: 0.01, maximum: 179}
                right:
                  type: number
                  minimum: -1
                  maximum: 1
                  description: For aim. Centers the point this many picture widths from the center of the given pose.
                up: {type: number, minimum: -1, maximum: 1, description: Also in picture widths.}
                preset: {type: string, description: A name of 1 to 64 bytes.}
                client: {type: string, description: A random string that makes it safe to repeat a request anywhere.}
                sequence: {type: integer, minimum: 0, description: Increases with each new command of the client.}
      responses:
        "200":
          description: The camera has accepted the command, and may still be moving
          content:
            application/json: {schema: {$ref: "#/components/schemas/Steering"}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/cameras/{id}/presets:
    parameters: [$ref: "#/components/parameters/CameraId"]
    get:
      operationId: listPresets
      summary: Read the presets from the camera (operator role)
      responses:
        "200":
          description: Their names
          content:
            application/json:
              schema: {type: object, properties: {presets: {type: array, items: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/cameras/{id}/patrol:
    parameters: [$ref: "#/components/parameters/CameraId"]
    put:
      operationId: setPatrol
      summary: Replace the camera's tour; no stops end it (operator role)
      description: A camera node that is dark gets it when it returns.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [stops]
              additionalProperties: false
              properties:
                stops:
                  type: array
                  maxItems: 24
                  items:
                    type: object
                    required: [bearing_deg, tilt_deg, field_of_view_deg]
                    properties: {bearing_deg: {type: number}, tilt_deg: {type: number}, field_of_view_deg: {type: number}}
                dwell_s: {type: integer, minimum: 5, maximum: 3600, default: 15, description: Includes the turn.}
                resume_s: {type: integer, minimum: 0, maximum: 86400, default: 120, description: After an operator's hold.}
            example: {stops: [{bearing_deg: 0, tilt_deg: 0, field_of_view_deg: 60}]}
      responses:
        "200": {$ref: "#/components/responses/Patrol"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: getPatrol
      summary: Describe the camera's tour
      responses:
        "200": {$ref: "#/components/responses/Patrol"}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/cameras/{id}/patrol.jpg:
    parameters: [$ref: "#/components/parameters/CameraId"]
    get:
      operationId: getPatrolPicture
      summary: Get a stop's latest picture among its `visits`, or no_footage if the camera was elsewhere
      parameters:
        - {name: stop, in: query, description: Its index., schema: {type: integer, minimum: 0, default: 0}}
        - name: at
          in: query
          description: Only this visit. Earlier ones than those listed are whole tours apart.
          schema: {$ref: "#/components/schemas/Time"}
      responses:
        "200":
          description: The picture
          headers:
            Ridgeline-Capture-Time: {schema: {$ref: "#/components/schemas/Time"}}
            Ridgeline-Pose: {schema: {type: string}}
          content:
            image/jpeg: {schema: {type: string, format: binary}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/cameras/{id}/live.ts:
    parameters: [$ref: "#/components/parameters/CameraId"]
    get:
      operationId: streamLive
      summary: Stream live video
      parameters:
        - name: stream
          in: query
          description: >-
            best is the substream while the main stream is absent or its GOP is broken, if both have the same codec. It starts at a keyframe
            dated at least 0.4 s after the main stream's end, and is delayed by 0.7 to 1.1 s, so that the main stream can
            return at a keyframe without repeating any time, unless the substream is dated over 0.4 s early.
          schema: {type: string, enum: [main, substream, best], default: main}
        - name: recording
          in: query
          description: Does not give the camera a watched camera's priority, and completes a late frame instead of resetting.
          schema: {type: boolean, default: false}
      responses:
        "200":
          description: Chunked. The service name ends in "age unverified" while that applies.
          headers:
            Ridgeline-Age-Unverified: {description: As in Camera when the stream starts., schema: {type: boolean}}
          content:
            video/mp2t: {schema: {type: string, format: binary}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/cameras/{id}/snapshot.jpg:
    parameters: [$ref: "#/components/parameters/CameraId"]
    get:
      operationId: getSnapshot
      summary: Get a keyframe as JPEG
      parameters:
        - name: width
          in: query
          description: Scales a wider picture down.
          schema: {type: integer, minimum: 16, maximum: 8192}
        - name: max_age_s
          in: query
          description: An older live picture gives 503 no_picture.
          schema: {type: integer, minimum: 1, maximum: 86400, default: 30}
        - name: at
          in: query
          description: >-
            Takes the keyframe of this moment's GOP from the archive. Gives no_footage if the moment is in a gap, or
            the archive lacks a block between the keyframe and it.
          schema: {$ref: "#/components/schemas/Time"}
      responses:
        "200":
          description: The picture
          headers:
            Ridgeline-Capture-Time: {schema: {$ref: "#/components/schemas/Time"}}
            Ridgeline-Dates-Estimated: {description: Whether the capture time is an estimate., schema: {type: boolean}}
            Ridgeline-Pose: {description: "The schema Pose as JSON, or null if it is unknown.", schema: {type: string}}
            Ridgeline-Age-Ms: {description: Absent with `at`., schema: {type: integer}}
            Ridgeline-Age-Unverified: {description: As in Camera. Absent with `at`., schema: {type: boolean}}
          content:
            image/jpeg: {schema: {type: string, format: binary}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/cameras/{id}/timeline:
    parameters:
      - $ref: "#/components/parameters/CameraId"
      - $ref: "#/components/parameters/Begin"
      - $ref: "#/components/parameters/End"
    get:
      operationId: getTimeline
      summary: List where the archive has footage
      responses:
        "200":
          description: Whatever is in neither `spans` nor `unavailable` has no footage.
          content:
            application/json:
              schema:
                type: object
                properties:
                  complete: {type: boolean, description: Enough archive nodes answered for the whole range.}
                  spans: {$ref: "#/components/schemas/Spans"}
                  unavailable: {$ref: "#/components/schemas/Spans"}
                  partial:
                    description: >-
                      Footage with too many holes to list; request a shorter range for them. These spans are in
                      `unavailable` too, and never in `spans`. Empty unless `complete`.
                    allOf: [{$ref: "#/components/schemas/Spans"}]
                  reserve:
                    description: The times outside `spans` at which the camera was in reserve mode, within the last 60 days.
                    allOf: [{$ref: "#/components/schemas/Spans"}]
                  estimated_dates:
                    description: The footage whose camera could not learn the time of its capture to within 1 s.
                    allOf: [{$ref: "#/components/schemas/Spans"}]
                  unchecked_dates:
                    description: Always empty.
                    allOf: [{$ref: "#/components/schemas/Spans"}]
        default: {$ref: "#/components/responses/Error"}

  /api/v1/cameras/{id}/export.ts:
    parameters:
      - $ref: "#/components/parameters/CameraId"
      - $ref: "#/components/parameters/Begin"
      - $ref: "#/components/parameters/End"
      - $ref: "#/components/parameters/AllowIncomplete"
      - $ref: "#/components/parameters/TimeLapse"
      - $ref: "#/components/parameters/Part"
    get:
      operationId: exportTransportStream
      summary: Export footage as MPEG-TS, with the headers of export.mp4
      responses:
        "200": {$ref: "#/components/responses/TransportStream"}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/cameras/{id}/export.mp4:
    parameters:
      - $ref: "#/components/parameters/CameraId"
      - $ref: "#/components/parameters/Begin"
      - $ref: "#/components/parameters/End"
      - $ref: "#/components/parameters/AllowIncomplete"
      - $ref: "#/components/parameters/TimeLapse"
      - $ref: "#/components/parameters/Part"
    get:
      operationId: exportMp4
      summary: Export footage as fragmented MP4
      responses:
        "200":
          description: Chunked. A response without its final chunk has failed.
          headers:
            Ridgeline-Capture-Time: {description: Of the first frame., schema: {$ref: "#/components/schemas/Time"}}
            Link: {description: "The manifest as `describedby`, and a further part as `next`.", schema: {type: string}}
            Ridgeline-Dates-Estimated:
              description: >-
                Whether the manifest lists any `estimated_dates`. Above 32 MiB it is `true` if the first frame's date is
                an estimate, and can otherwise be absent.
              schema: {type: boolean}
            Ridgeline-Part-Count: {description: This and those below are absent above 32 MiB., schema: {type: integer}}
            Ridgeline-Complete: {description: As `complete` in the manifest., schema: {type: boolean}}
            Ridgeline-Footage-S: {description: This and those below are absent in a time-lapse., schema: {type: number}}
            Ridgeline-Gap-Count: {schema: {type: integer}}
            Ridgeline-Gaps: {description: "The first 50, if any, as BEGIN/END, BEGIN/END.", schema: {type: string}}
          content:
            video/mp4: {schema: {type: string, format: binary}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/cameras/{id}/export.zip:
    parameters:
      - $ref: "#/components/parameters/CameraId"
      - $ref: "#/components/parameters/Begin"
      - $ref: "#/components/parameters/End"
      - $ref: "#/components/parameters/AllowIncomplete"
      - $ref: "#/components/parameters/TimeLapse"
      - $ref: "#/components/parameters/Format"
    get:
      operationId: exportZip
      summary: Export every part, followed by manifest.json
      responses:
        "200":
          description: Chunked. A response without its final chunk has failed.
          content:
            application/zip: {schema: {type: string, format: binary}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/cameras/{id}/export.json:
    parameters:
      - $ref: "#/components/parameters/CameraId"
      - $ref: "#/components/parameters/Begin"
      - $ref: "#/components/parameters/End"
      - $ref: "#/components/parameters/AllowIncomplete"
      - $ref: "#/components/parameters/TimeLapse"
      - $ref: "#/components/parameters/Format"
    get:
      operationId: getExportManifest
      summary: Describe the export that the same parameters give
      responses:
        "200":
          description: The manifest
          content:
            application/json: {schema: {$ref: "#/components/schemas/Manifest"}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/cameras/{id}/export-report:
    parameters: [$ref: "#/components/parameters/CameraId"]
    post:
      operationId: reportExport
      summary: Record in the audit log that the caller has saved footage that it read over the WebSocket
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Span"}
            example: {begin: "2026-01-01T00:00:00Z", end: "2026-01-01T00:01:00Z"}
      responses:
        "200": {description: An empty object}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/holds:
    get:
      operationId: listHolds
      summary: List the incident holds, oldest first
      responses:
        "200":
          description: The holds
          content:
            application/json:
              schema:
                type: object
                properties:
                  holds: {type: array, items: {$ref: "#/components/schemas/Hold"}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: addHold
      summary: Keep footage beyond retention and quota (operator role)
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name, cameras, begin, end]
              properties:
                name: {type: string, minLength: 1, maxLength: 200}
                cameras: {type: array, minItems: 1, items: {type: integer}}
                begin: {$ref: "#/components/schemas/Time"}
                end: {$ref: "#/components/schemas/Time"}
                request_id:
                  type: string
                  minLength: 1
                  maxLength: 64
                  description: >-
                    A random value. Repeating the request with it, at any gateway, adds no second hold, and gives
                    unknown_hold once the hold is released.
            example: {name: Bald Butte fire, cameras: [3, 4], begin: "2026-01-01T00:00:00Z", end: "2026-01-03T00:00:00Z"}
      responses:
        "200": {$ref: "#/components/responses/Hold"}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/holds/{id}:
    parameters: [$ref: "#/components/parameters/Id"]
    delete:
      operationId: releaseHold
      summary: Let a hold's footage expire (operator role)
      description: After 503, repeat the request. 404 with the header Ridgeline-Confirmed then means that the release is confirmed.
      responses:
        "200": {$ref: "#/components/responses/Hold"}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/detections:
    post:
      operationId: addDetection
      summary: Report smoke in a picture (detector role)
      description: Repeating it raises no second alarm. See incidents.md for grouping and limits.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [camera, time, box, score]
              additionalProperties: false
              properties:
                camera: {type: integer}
                time: {type: string, format: date-time, description: "The picture's Ridgeline-Capture-Time, in the last 24 h."}
                box: {$ref: "#/components/schemas/Box"}
                score: {type: number, minimum: 0, maximum: 1}
                label: {type: string, minLength: 1, maxLength: 64, default: smoke}
                pose:
                  description: The picture's Ridgeline-Pose. Without it, only a fixed camera gives a bearing.
                  allOf: [{$ref: "#/components/schemas/Pose"}]
                aspect_ratio: {type: number, minimum: 0.1, maximum: 20, default: 1.778}
                simulated: {type: boolean, default: false, description: For a drill. It is never grouped with real ones.}
            example:
              camera: 3
              time: "2027-01-08T07:30:00Z"
              box: {left: 0.45, top: 0.5, right: 0.5, bottom: 0.65}
              score: 0.8
              pose: {bearing_deg: 10, tilt_deg: 0, field_of_view_deg: 60, moving: false}
      responses:
        "200":
          description: What has become of it
          content:
            application/json:
              schema:
                type: object
                properties:
                  outcome: {type: string, enum: [created, grouped, dismissed, masked]}
                  incident: {type: string, nullable: true, description: Null if it is masked.}
                  bearing_deg: {type: number, nullable: true}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/detectors/{id}:
    parameters: [{name: id, in: path, required: true, schema: {type: string, pattern: "^[A-Za-z0-9._-]{1,64}$"}}]
    put:
      operationId: reportDetector
      summary: Report that a detector is analyzing pictures (detector role)
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [timeout_s]
              additionalProperties: false
              properties:
                timeout_s: {type: number, minimum: 1, maximum: 86400, description: Without a report in this time it has stopped.}
                analyzed_count: {type: integer, description: Cameras in its last pass.}
                failed_count: {type: integer, description: Those that gave no picture.}
            example: {timeout_s: 120, analyzed_count: 398, failed_count: 2}
      responses:
        "200":
          description: The detector
          content:
            application/json: {schema: {$ref: "#/components/schemas/Detector"}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: removeDetector
      summary: End the alert of a detector that was retired (operator role)
      responses:
        "200":
          description: An empty object
          content:
            application/json: {schema: {type: object}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/detectors:
    get:
      operationId: listDetectors
      summary: List the detectors that have reported
      responses:
        "200":
          description: The detectors
          content:
            application/json:
              schema:
                type: object
                properties:
                  detectors: {type: array, items: {$ref: "#/components/schemas/Detector"}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/incidents:
    post:
      operationId: addIncident
      summary: Add a confirmed incident that no detector has found (operator role)
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: It needs a position or cameras.
              additionalProperties: false
              properties:
                name: {type: string, minLength: 1, maxLength: 200}
                position: {$ref: "#/components/schemas/NewPosition"}
                cameras: {type: array, maxItems: 32, items: {type: integer}}
                note: {type: string, minLength: 1, maxLength: 2000}
                request_id: {$ref: "#/components/schemas/RequestId"}
            example: {name: Bald Butte fire, position: {latitude_deg: 39.51, longitude_deg: -120.25}, cameras: [3]}
      responses:
        "200": {$ref: "#/components/responses/Incident"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listIncidents
      summary: List the open incidents and up to 100 that ended in the last 24 h, newest first
      parameters:
        - {name: all, in: query, description: Includes the older ones., schema: {type: boolean, default: false}}
        - name: cursor
          in: query
          description: From an earlier response. Lists only what has changed since, unless the response is `complete`.
          schema: {type: string}
      responses:
        "200":
          description: The incidents
          content:
            application/json:
              schema:
                type: object
                properties:
                  time: {$ref: "#/components/schemas/Time"}
                  cursor: {type: string}
                  complete: {type: boolean, description: The list replaces the earlier ones.}
                  incidents: {type: array, items: {$ref: "#/components/schemas/Incident"}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/incidents.geojson:
    get:
      operationId: getIncidentFeed
      summary: List the confirmed and contained incidents as GeoJSON
      parameters:
        - {name: unconfirmed, in: query, description: Includes those too., schema: {type: boolean, default: false}}
      responses:
        "200":
          description: A FeatureCollection
          content:
            application/geo+json:
              schema:
                type: object
                properties:
                  type: {type: string, enum: [FeatureCollection]}
                  features: {type: array, items: {$ref: "#/components/schemas/IncidentFeature"}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/incidents/{id}/changes:
    parameters: [$ref: "#/components/parameters/Id"]
    post:
      operationId: changeIncident
      summary: Confirm, dismiss, edit or annotate an incident (operator role)
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                state:
                  type: string
                  enum: [confirmed, dismissed, contained, closed]
                  description: A confirmed incident cannot be dismissed, and only it can be contained or closed.
                name: {type: string, minLength: 1, maxLength: 200}
                position: {$ref: "#/components/schemas/NewPosition"}
                add_cameras: {type: array, maxItems: 32, items: {type: integer}}
                remove_cameras: {type: array, maxItems: 32, items: {type: integer}}
                note: {type: string, minLength: 1, maxLength: 2000}
                revision: {type: integer, description: Gives 409 if the incident has another.}
                request_id: {$ref: "#/components/schemas/RequestId"}
            example: {state: contained, note: Engine 12 on scene}
      responses:
        "200": {$ref: "#/components/responses/Incident"}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/incidents/{id}:
    parameters: [$ref: "#/components/parameters/Id"]
    get:
      operationId: getIncident
      summary: Describe an incident, with its changes and notes
      responses:
        "200": {$ref: "#/components/responses/Incident"}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/incidents/{id}/picture.jpg:
    parameters: [$ref: "#/components/parameters/Id", $ref: "#/components/parameters/PictureCamera"]
    get:
      operationId: getIncidentPicture
      summary: Get a snapshot of up to 1,280 pixels, which the gateway decodes once for all consoles
      parameters:
        - {name: at, in: query, description: As for a snapshot., schema: {$ref: "#/components/schemas/Time"}}
      responses:
        "200": {$ref: "#/components/responses/Picture"}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/masks:
    post:
      operationId: addMask
      summary: Suppress the detections that lie where one of an incident's does (operator role)
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [incident, camera, reason]
              additionalProperties: false
              properties:
                incident: {type: string}
                camera: {type: integer}
                reason: {type: string, minLength: 1, maxLength: 200}
                duration_h: {type: number, minimum: 0.001, maximum: 8784, default: 720}
                request_id: {$ref: "#/components/schemas/RequestId"}
            example: {incident: 5d1c7a90e3b2f648, camera: 3, reason: Sawmill}
      responses:
        "200": {$ref: "#/components/responses/Mask"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listMasks
      summary: List the masks in force, newest first
      responses:
        "200":
          description: The masks
          content:
            application/json:
              schema:
                type: object
                properties:
                  masks: {type: array, items: {$ref: "#/components/schemas/Mask"}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/masks/{id}:
    parameters: [$ref: "#/components/parameters/Id"]
    delete:
      operationId: removeMask
      summary: Remove a mask (operator role)
      responses:
        "200": {$ref: "#/components/responses/Mask"}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/links:
    post:
      operationId: addLink
      summary: Make a link that opens one incident or one camera without a login (operator role)
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              description: It needs either an incident or a camera.
              additionalProperties: false
              properties:
                name: {type: string, minLength: 1, maxLength: 200, description: Who it is for. Only operators see it.}
                incident: {type: string}
                camera: {type: integer}
                notes: {type: boolean, default: false, description: Shows the incident's last 10 notes.}
                duration_h: {type: number, minimum: 0.001, maximum: 8784, default: 24}
                request_id: {$ref: "#/components/schemas/RequestId"}
            example: {name: Engine 12, incident: 5d1c7a90e3b2f648, notes: true}
      responses:
        "200": {$ref: "#/components/responses/Link"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listLinks
      summary: List the links in force, newest first (operator role)
      responses:
        "200":
          description: The links
          content:
            application/json:
              schema:
                type: object
                properties:
                  links: {type: array, items: {$ref: "#/components/schemas/Link"}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/shared/{id}:
    parameters: [$ref: "#/components/parameters/LinkToken"]
    get:
      operationId: openLink
      summary: Describe what a link shows; cacheable for 5 s
      security: []
      responses:
        "200":
          description: The content
          content:
            application/json:
              schema:
                type: object
                properties:
                  time: {$ref: "#/components/schemas/Time"}
                  end: {$ref: "#/components/schemas/Time"}
                  incident:
                    type: object
                    nullable: true
                    properties:
                      name: {type: string}
                      state: {$ref: "#/components/schemas/IncidentState"}
                      simulated: {type: boolean}
                      started: {$ref: "#/components/schemas/Time"}
                      position: {$ref: "#/components/schemas/FirePosition"}
                      notes:
                        type: array
                        items: {type: object, properties: {time: {$ref: "#/components/schemas/Time"}, text: {type: string}}}
                  cameras:
                    type: array
                    description: Empty once the incident is closed or dismissed.
                    items: {type: object, properties: {id: {type: integer}, name: {type: string}}}
                  frames: {type: array, description: Of the time-lapse., items: {$ref: "#/components/schemas/Time"}}
                  gateways: {type: array, items: {type: string, format: uri}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/shared/{id}/picture.jpg:
    parameters: [$ref: "#/components/parameters/LinkToken", $ref: "#/components/parameters/PictureCamera"]
    get:
      operationId: getLinkPicture
      summary: Get the latest picture of the last hour, cacheable for 10 s, or a frame, for 60 s
      security: []
      parameters:
        - {name: at, in: query, description: One of `frames`., schema: {$ref: "#/components/schemas/Time"}}
      responses:
        "200": {$ref: "#/components/responses/Picture"}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/links/{id}:
    parameters: [$ref: "#/components/parameters/Id"]
    delete:
      operationId: revokeLink
      summary: Revoke a link at every gateway (operator role)
      responses:
        "200": {$ref: "#/components/responses/Link"}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/sites:
    get:
      operationId: listSites
      summary: List where the nodes stand
      responses:
        "200":
          description: The sites in the gateway's configuration
          content:
            application/json:
              schema:
                type: object
                properties:
                  sites: {type: array, items: {$ref: "#/components/schemas/Site"}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/terrain:
    get:
      operationId: getTerrain
      summary: Describe the gateway's terrain; 404 no_terrain without one
      responses:
        "200":
          description: Its extent, and the cameras' mounts
          content:
            application/json:
              schema:
                type: object
                properties:
                  version: {type: string, description: Changes with the content.}
                  cell_size_m: {type: number}
                  south_deg: {type: number}
                  west_deg: {type: number}
                  north_deg: {type: number}
                  east_deg: {type: number}
                  cameras:
                    type: array
                    items:
                      type: object
                      properties:
                        id: {type: integer}
                        mast_m: {type: number}
                        tilt_deg: {type: number, description: Of a fixed camera; positive is up.}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/relief.png:
    get:
      operationId: getReliefTile
      summary: Get a Web Mercator tile of the shaded relief
      description: A browser caches it for a day, so add the terrain's version to the query.
      parameters:
        - {name: z, in: query, schema: {type: integer, minimum: 0, maximum: 20, default: 0}}
        - {name: x, in: query, schema: {type: integer, minimum: 0, default: 0}}
        - {name: "y", in: query, schema: {type: integer, minimum: 0, default: 0}}
      responses:
        "200":
          description: 256 pixels square, and transparent outside the terrain
          content:
            image/png:
              schema: {type: string, format: binary}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/sightlines:
    get:
      operationId: listSightlines
      summary: Tell how much of a spot each camera in range could see
      parameters:
        - {name: latitude_deg, in: query, required: true, schema: {type: number}}
        - {name: longitude_deg, in: query, required: true, schema: {type: number}}
        - {name: range_km, in: query, schema: {type: number, maximum: 100, default: 20}}
      responses:
        "200":
          description: The cameras, wherever they face
          content:
            application/json:
              schema:
                type: object
                properties:
                  elevation_m: {type: integer, description: Of the spot.}
                  cameras:
                    type: array
                    items:
                      type: object
                      properties:
                        id: {type: integer}
                        distance_m: {type: integer}
                        bearing_deg: {type: number}
                        elevation_deg: {type: number, description: Of the lowest visible point above the spot.}
                        hidden_height_m: {type: integer, description: That point's height; 0 if the ground is visible.}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/cameras/{id}/location:
    parameters: [$ref: "#/components/parameters/CameraId"]
    get:
      operationId: locatePoint
      summary: Find where a direction from the camera meets the ground; 422 no_position if it does not
      parameters:
        - {name: bearing_deg, in: query, required: true, description: Clockwise from true north., schema: {type: number}}
        - {name: elevation_deg, in: query, required: true, description: Above the horizontal., schema: {type: number}}
        - {name: bearing_sigma_deg, in: query, description: Its standard deviation., schema: {type: number, default: 1}}
        - {name: elevation_sigma_deg, in: query, schema: {type: number, default: 1}}
      responses:
        "200":
          description: The position, and a region that holds it with 95% confidence
          content:
            application/json:
              schema:
                type: object
                properties:
                  latitude_deg: {type: number}
                  longitude_deg: {type: number}
                  distance_m: {type: integer}
                  min_distance_m: {type: integer}
                  max_distance_m: {type: integer}
                  radius_m: {type: integer, description: The region's greatest distance from the position.}
                  may_be_farther: {type: boolean, description: The errors allow a line above all known terrain.}
                  region:
                    type: array
                    items:
                      type: object
                      properties:
                        latitude_deg: {type: number}
                        longitude_deg: {type: number}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/relays:
    get:
      operationId: listRelays
      summary: List each relay's latest telemetry
      responses:
        "200":
          description: The relays that have reported
          content:
            application/json:
              schema:
                type: object
                properties:
                  relays: {type: array, items: {$ref: "#/components/schemas/Relay"}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/fleet:
    get:
      operationId: getFleet
      summary: Show how far the relays and camera nodes are from their desired state (operator role)
      responses:
        "200":
          description: One gateway leads. The others report only their serials.
          content:
            application/json:
              schema:
                type: object
                properties:
                  leader: {type: boolean}
                  files: {$ref: "#/components/schemas/Rollout"}
                  release: {$ref: "#/components/schemas/Rollout"}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/nodes/{id}/log:
    parameters: [{name: id, in: path, required: true, description: "A site id, or a name such as relay:7", schema: {type: string}}]
    get:
      operationId: readNodeLog
      summary: Read the recent log of a relay or camera node, within 40 s (operator role)
      responses:
        "200":
          description: The lines since the node's start, oldest first. source_error is the video source's last message.
          content:
            application/json:
              schema:
                type: object
                properties:
                  node: {$ref: "#/components/schemas/Node"}
                  uptime_s: {type: number}
                  source_error:
                    type: object
                    nullable: true
                    properties: {time: {$ref: "#/components/schemas/Time"}, text: {type: string}}
                  lines:
                    type: array
                    items:
                      type: object
                      properties: {time: {$ref: "#/components/schemas/Time"}, text: {type: string}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/nodes/{id}/restart:
    parameters: [{name: id, in: path, required: true, description: "A site id, or a name such as relay:7", schema: {type: string}}]
    post:
      operationId: restartNode
      summary: Restart the program of a relay or camera node, within 40 s (operator role)
      responses:
        "200":
          description: The node has accepted. It refuses with operation_failed if its files would not let it start.
          content:
            application/json:
              schema: {type: object, properties: {node: {$ref: "#/components/schemas/Node"}}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/nodes/{id}/reboot-camera:
    parameters: [{name: id, in: path, required: true, description: "A site id, or a name such as camera:3", schema: {type: string}}]
    post:
      operationId: rebootCamera
      summary: Reboot a camera node's IP camera, within 80 s (operator role)
      responses:
        "200":
          description: The camera has confirmed.
          content:
            application/json:
              schema: {type: object, properties: {node: {$ref: "#/components/schemas/Node"}}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/nodes/{id}/tunnel:
    parameters: [{name: id, in: path, required: true, description: "A site id, or a name such as camera:3", schema: {type: string}}]
    post:
      operationId: exchangeTunnelChunks
      summary: Exchange bytes with the web server of a camera node's IP camera, at most once in 0.8 s (operator role)
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                session: {type: integer, description: Random.}
                sequence: {type: integer, description: "Counts from 0, which replaces the node's tunnel."}
                https: {type: boolean}
                chunks: {$ref: "#/components/schemas/TunnelChunks"}
            example: {session: 4711, sequence: 0, https: false, chunks: [{connection: 1, data: "474554", end: false}]}
      responses:
        "200":
          description: After a reset, close all connections, and start again at sequence 0.
          content:
            application/json:
              schema: {type: object, properties: {reset: {type: boolean}, chunks: {$ref: "#/components/schemas/TunnelChunks"}}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/nodes:
    get:
      operationId: listNodes
      summary: List every node's state, version, battery and temperature
      responses:
        "200":
          description: A node that is down keeps its last values. Unknown values are null.
          content:
            application/json:
              schema:
                type: object
                properties:
                  nodes:
                    type: array
                    items:
                      type: object
                      properties:
                        node: {$ref: "#/components/schemas/Node"}
                        site_id: {$ref: "#/components/schemas/SiteId"}
                        up: {type: boolean, nullable: true}
                        version: {type: string, nullable: true}
                        battery_percent: {type: integer, nullable: true}
                        battery_hours_left: {type: integer, nullable: true, description: Null if unknown or over 30 days.}
                        temperature_c: {type: integer, nullable: true}
                        mesh_key_id: {type: string, nullable: true, description: A short hash of the mesh key.}
                        accepted_mesh_key_id: {type: string, nullable: true, description: Set during a rotation.}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/status:
    get:
      operationId: getStatus
      summary: Describe this gateway, its peers and the archive nodes
      responses:
        "200":
          description: The status
          content:
            application/json: {schema: {$ref: "#/components/schemas/Status"}}
        default: {$ref: "#/components/responses/Error"}

  /metrics:
    get:
      operationId: getMetrics
      summary: Get Prometheus metrics
      parameters:
        - name: all
          in: query
          description: Lists every camera and relay, and not only this gateway's share.
          schema: {type: boolean, default: false}
      responses:
        "200": {$ref: "#/components/responses/Text"}
        default: {$ref: "#/components/responses/Error"}

  /healthz:
    get:
      operationId: checkLiveness
      summary: Check that the protocol thread answers
      security: []
      responses:
        "200": {$ref: "#/components/responses/Text"}

  /readyz:
    get:
      operationId: checkReadiness
      summary: Check that the gateway has started and is not isolated
      security: []
      responses:
        "200": {$ref: "#/components/responses/Text"}
        "503": {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    bearer: {type: http, scheme: bearer, description: An API token or a session token.}
    query: {type: apiKey, in: query, name: token}
    cookie: {type: apiKey, in: cookie, name: ridgeline_session}

  parameters:
    CameraId:
      {name: id, in: path, required: true, schema: {type: string},
       description: "The camera's number, or its site id. A numeric site id needs the prefix `site:`."}
    Id: {name: id, in: path, required: true, schema: {type: string}}
    LinkToken: {name: id, in: path, required: true, description: The link's token., schema: {type: string}}
    PictureCamera: {name: camera, in: query, description: By default the first., schema: {type: integer}}
    Begin: {name: begin, in: query, required: true, schema: {$ref: "#/components/schemas/Time"}}
    End: {name: end, in: query, required: true, description: Exclusive., schema: {$ref: "#/components/schemas/Time"}}
    AllowIncomplete:
      name: allow_incomplete
      in: query
      description: Exports what the reachable archive nodes hold, and fails with `unavailable` only if none answers.
      schema: {type: boolean, default: false}
    TimeLapse:
      name: time_lapse_s
      in: query
      description: Exports one keyframe for each interval of this many seconds, to play at 10 a second.
      schema: {type: integer, minimum: 1, maximum: 86400}
    Part: {name: part, in: query, description: Selects one file of a split export., schema: {type: integer, minimum: 1}}
    Format: {name: format, in: query, schema: {type: string, enum: [mp4, ts], default: mp4}}

  responses:
    Error:
      description: A failure
      content:
        application/json:
          schema:
            type: object
            required: [error, message]
            properties:
              error:
                type: string
                description: |
                  By HTTP status:
                  - 400: bad_request
                  - 401: unauthorized
                  - 403: forbidden, forbidden_origin
                  - 404: not_found, unknown_camera, unknown_hold, unknown_node, unknown_incident, unknown_link,
                    no_footage, no_substream, no_terrain
                  - 405: method_not_allowed
                  - 409: conflict, camera_held, superseded, not_steerable, steering_failed, management_disabled,
                    node_unreachable, operation_unconfirmed, operation_failed
                  - 413 for a body, 431 for a header: too_large
                  - 422: unsupported_video, no_position
                  - 426: upgrade_required
                  - 429: too_many_logins, too_many_connections, too_many_detections
                  - 500: internal_error
                  - 503: unavailable, no_picture, busy, not_ready, session_unverified
                  - 504: command_expired, command_unconfirmed
                enum: [bad_request, too_large, unauthorized, forbidden, forbidden_origin, unknown_camera, not_found,
                       no_footage, method_not_allowed, conflict, upgrade_required, unsupported_video, too_many_logins,
                       too_many_connections, unknown_hold, unavailable, no_picture, no_substream, busy, not_ready, internal_error,
                       unknown_node, management_disabled, node_unreachable, operation_unconfirmed, operation_failed,
                       not_steerable, camera_held, superseded, steering_failed, command_expired, command_unconfirmed,
                       session_unverified, no_terrain, no_position, unknown_incident, unknown_link, too_many_detections]
              message: {type: string}
    Text:
      description: Plain text
      content:
        text/plain: {schema: {type: string}}
    TransportStream:
      description: Chunked. A response without its final chunk has failed.
      content:
        video/mp2t: {schema: {type: string, format: binary}}
    Camera:
      description: The camera
      content:
        application/json: {schema: {$ref: "#/components/schemas/Camera"}}
    Hold:
      description: The hold
      content:
        application/json: {schema: {$ref: "#/components/schemas/Hold"}}
    Incident:
      description: The incident
      content:
        application/json: {schema: {$ref: "#/components/schemas/IncidentWithChanges"}}
    Patrol:
      description: The tour
      content:
        application/json:
          schema:
            type: object
            properties:
              dwell_s: {type: integer}
              resume_s: {type: integer}
              applied: {type: boolean, description: The camera node has confirmed it.}
              stops:
                type: array
                items:
                  type: object
                  properties:
                    bearing_deg: {type: number}
                    tilt_deg: {type: number}
                    field_of_view_deg: {type: number}
                    visits: {type: array, description: "The last 12 that were due, newest first.", items: {$ref: "#/components/schemas/Time"}}
    Mask:
      description: The mask
      content:
        application/json: {schema: {$ref: "#/components/schemas/Mask"}}
    Link:
      description: The link
      content:
        application/json: {schema: {$ref: "#/components/schemas/Link"}}
    Picture:
      description: The picture
      headers:
        Ridgeline-Capture-Time: {schema: {$ref: "#/components/schemas/Time"}}
        Ridgeline-Dates-Estimated: {schema: {type: boolean}}
        Ridgeline-Age-Unverified: {description: Absent with `at`., schema: {type: boolean}}
      content:
        image/jpeg: {schema: {type: string, format: binary}}
    Groups:
      description: The caller's groups
      content:
        application/json: {schema: {$ref: "#/components/schemas/Groups"}}
    Session:
      description: The caller
      content:
        application/json:
          schema:
            type: object
            properties:
              name: {type: string}
              role: {type: string, enum: [viewer, detector, operator]}
              token: {type: string, description: Accepted by every gateway.}
              expires: {type: string, format: date-time, nullable: true, description: Null for an API token.}
              gateways: {type: array, items: {type: string, format: uri}}

  schemas:
    Time: {type: string, format: date-time, example: "2027-01-08T07:30:00Z"}
    Node: {type: string, pattern: "^(relay|camera|gateway|archive):[0-9]+$"}
    Span:
      type: object
      properties:
        begin: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
    Spans: {type: array, items: {$ref: "#/components/schemas/Span"}}
    Groups:
      type: object
      properties:
        version: {type: integer, description: 0 until the first PUT.}
        groups:
          type: array
          items:
            type: object
            properties:
              name: {type: string}
              cameras: {type: array, items: {type: integer}}
    Hold:
      type: object
      properties:
        id: {type: string}
        name: {type: string}
        cameras: {type: array, items: {type: integer}}
        begin: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
        created_by: {type: string}
        created: {$ref: "#/components/schemas/Time"}
    RequestId:
      {type: string, minLength: 1, maxLength: 64,
       description: "A random value. Repeating the request with it, at any gateway, has no second effect."}
    Pose:
      type: object
      nullable: true
      properties:
        bearing_deg: {type: number}
        tilt_deg: {type: number}
        field_of_view_deg: {type: number}
        moving: {type: boolean}
    Box:
      type: object
      description: Fractions of the picture's width and height, from its top left corner.
      properties: {left: {type: number}, top: {type: number}, right: {type: number}, bottom: {type: number}}
    Detection:
      type: object
      properties:
        time: {$ref: "#/components/schemas/Time"}
        box: {$ref: "#/components/schemas/Box"}
        score: {type: number}
        label: {type: string}
        detector: {type: string, description: The account that posted it.}
    Detector:
      type: object
      properties:
        name: {type: string}
        up: {type: boolean}
        reported: {$ref: "#/components/schemas/Time"}
        analyzed_count: {type: integer}
        failed_count: {type: integer}
    IncidentState: {type: string, enum: [unconfirmed, dismissed, confirmed, contained, closed]}
    NewPosition:
      type: object
      required: [latitude_deg, longitude_deg]
      properties:
        latitude_deg: {type: number, minimum: -90, maximum: 90}
        longitude_deg: {type: number, minimum: -180, maximum: 180}
        radius_m: {type: number, minimum: 0, maximum: 100000}
    FirePosition:
      type: object
      nullable: true
      properties:
        latitude_deg: {type: number}
        longitude_deg: {type: number}
        radius_m: {type: integer, nullable: true, description: Holds the fire with a probability of 95%.}
        source: {type: string, enum: [terrain, bearings, dispatcher]}
    Incident:
      type: object
      properties: &incident
        <<: &incident_summary
          id: {type: string}
          name: {type: string}
          state: {$ref: "#/components/schemas/IncidentState"}
          state_by: {type: string, nullable: true}
          simulated: {type: boolean}
          revision: {type: integer, description: Rises with each change and each further camera's detection.}
          started: {$ref: "#/components/schemas/Time"}
          updated: {$ref: "#/components/schemas/Time"}
          latest_note: {type: string, nullable: true}
        position: {$ref: "#/components/schemas/FirePosition"}
        cameras: {type: array, items: {type: integer}}
        held: {type: boolean, description: The archive has confirmed the hold of its footage.}
        sightings:
          type: array
          description: One for each camera that has detected it.
          items:
            type: object
            properties:
              camera: {type: integer}
              bearing_deg: {type: number, nullable: true, description: Of the first detection.}
              bearing_sigma_deg: {type: number, nullable: true}
              first: {$ref: "#/components/schemas/Detection"}
              latest: {$ref: "#/components/schemas/Detection"}
    IncidentWithChanges:
      type: object
      properties:
        <<: *incident
        changes:
          type: array
          description: Oldest first.
          items:
            type: object
            properties:
              time: {$ref: "#/components/schemas/Time"}
              user: {type: string}
              state: {type: string, nullable: true}
              name: {type: string, nullable: true}
              position: {$ref: "#/components/schemas/FirePosition"}
              add_cameras: {type: array, items: {type: integer}}
              remove_cameras: {type: array, items: {type: integer}}
              note: {type: string, nullable: true}
    IncidentFeature:
      type: object
      properties:
        type: {type: string, enum: [Feature]}
        id: {type: string}
        geometry:
          type: object
          nullable: true
          properties:
            type: {type: string, enum: [Point]}
            coordinates: {type: array, items: {type: number}}
        properties:
          type: object
          properties:
            <<: *incident_summary
            radius_m: {type: integer, nullable: true}
            position_source: {type: string, nullable: true}
            cameras: {type: string, description: Their names.}
            url: {type: string, nullable: true, description: Of the incident in the console.}
    Mask:
      type: object
      properties:
        id: {type: string}
        camera: {type: integer}
        bearing_deg: {type: number, nullable: true}
        width_deg: {type: number}
        reason: {type: string}
        created_by: {type: string}
        created: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
    Link:
      type: object
      properties:
        id: {type: string}
        name: {type: string}
        incident: {type: string, nullable: true}
        camera: {type: integer, nullable: true}
        notes: {type: boolean}
        created_by: {type: string}
        created: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
        token: {type: string}
        path: {type: string, description: Of its page at any gateway.}
    Manifest:
      type: object
      description: A time-lapse has `picture_times` in place of `footage_s`, `spans` and every `gaps`.
      properties:
        manifest_version: {type: integer, enum: [1]}
        camera: {type: integer}
        camera_name: {type: string}
        begin: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
        complete: {type: boolean, description: False if archive nodes that did not answer may hold more.}
        footage_s: {type: number}
        spans: {$ref: "#/components/schemas/Spans"}
        gaps: {$ref: "#/components/schemas/Spans"}
        estimated_dates:
          description: The footage whose camera could not learn the time of its capture to within 1 s.
          allOf: [{$ref: "#/components/schemas/Spans"}]
        parts:
          type: array
          items:
            type: object
            properties:
              file: {type: string}
              bytes: {type: integer}
              sha256: {type: string}
              codec: {type: string, enum: [h264, h265, synthetic]}
              split_cause: {type: string, nullable: true, enum: [format_change, clock_step, long_gap, null]}
              begin: {$ref: "#/components/schemas/Time"}
              end: {$ref: "#/components/schemas/Time"}
              gaps: {$ref: "#/components/schemas/Spans"}
    Camera:
      type: object
      properties:
        id: {type: integer}
        site_id: {$ref: "#/components/schemas/SiteId"}
        name: {type: string}
        live: {type: boolean, description: Either stream arrives and can be decoded. A gateway that has viewers of the camera also needs it from its peer.}
        stall_cause:
          type: string
          nullable: true
          enum: [radio_loss, congestion, camera_silent, no_route, source_damaged, gateway_failover, waiting_for_keyframe,
                 login_rejected, source_late, reserve, reserve_waking, null]
        reserve_fault:
          type: string
          nullable: true
          description: Why the node keeps its camera on, whatever its battery.
          enum: [hook_failed, boot_timeout, battery_unreadable, node_restarted, null]
        reduced_quality_cause: {type: string, nullable: true, description: Why only the substream arrives; as stall_cause.}
        has_substream: {type: boolean}
        age_unverified: {type: boolean, description: 'The video source states no clock, so the picture may be older than its age says.'}
        last_picture: {type: string, format: date-time, nullable: true, description: 'In reserve mode, the newest still.'}
        last_picture_age_ms: {type: number, nullable: true}
        gateway: {type: integer, nullable: true, description: The gateway that the camera last sent to.}
        route: {type: array, items: {$ref: "#/components/schemas/Node"}, description: The last known relays from the camera on.}
        symbol_loss: {type: number, minimum: 0, maximum: 1}
        gop_ms: {type: number, description: 0 until it has been measured.}
        unsaved_bytes: {type: integer, description: Video that only the camera holds.}
        lost_block_count: {type: integer, description: Blocks that the camera's spool has lost in this boot or in earlier ones that could not report it.}
        viewer_count: {type: integer, description: On this gateway.}
        watched: {type: boolean, description: Has a viewer on any gateway or is pinned.}
        pinned: {type: boolean}
        steering: {$ref: "#/components/schemas/Steering"}
    TunnelChunks:
      type: array
      items:
        type: object
        properties:
          connection: {type: integer, description: A higher one than before opens a connection.}
          data: {type: string, description: Hexadecimal.}
          end: {type: boolean}
    Rollout:
      type: object
      properties:
        serial: {type: integer, description: 0 if there is none.}
        halted: {type: boolean}
        wave_count: {type: integer}
        current_count: {type: integer}
        nodes:
          description: Those that are not current.
          type: array
          items:
            type: object
            properties:
              node: {$ref: "#/components/schemas/Node"}
              site_id: {$ref: "#/components/schemas/SiteId"}
              state: {type: string, enum: [updating, unreachable, lost, reverted, refused, unmanaged, skipped]}
              reason: {type: string}
    SiteId: {type: string, description: "The id in the site list, such as R9, or else the node."}
    Steering:
      type: object
      nullable: true
      description: The camera's last report, whose pose expires after 20 s. Null if it is fixed, or has not reported since the gateway started.
      properties:
        pose: {$ref: "#/components/schemas/Pose"}
        holder: {type: string, nullable: true, description: The only operator who can steer now.}
        error: {type: string, nullable: true, description: Why the pose is unknown.}
        patrol: {type: string, enum: ["off", touring, yielding, on_incident]}
    Site:
      type: object
      properties:
        node: {$ref: "#/components/schemas/Node"}
        site_id: {$ref: "#/components/schemas/SiteId"}
        name: {type: string}
        latitude_deg: {type: number}
        longitude_deg: {type: number}
        bearing_deg: {type: number, nullable: true, description: Clockwise from true north.}
        field_of_view_deg: {type: number, nullable: true}
        steerable: {type: boolean, description: "If so, bearing_deg is that of pan 0, and the camera's pose has its direction."}
        realigned_at:
          type: string
          format: date-time
          nullable: true
          description: Earlier footage was taken from another position or, by a fixed camera, in another direction.
    Relay:
      type: object
      properties:
        node: {$ref: "#/components/schemas/Node"}
        site_id: {$ref: "#/components/schemas/SiteId"}
        age_ms: {type: number, description: Of this report.}
        utilization: {type: number, description: The share of time that the transmitter is busy.}
        rate_mbit_s: {type: number, description: The measured rate while the transmitter is busy.}
        queue_delay_ms: {type: number}
        links:
          type: array
          items:
            type: object
            properties:
              neighbor: {$ref: "#/components/schemas/Node"}
              reception_rate: {type: number}
              traffic_share: {type: number, description: Of the frames that the relay forwards.}
    Peer:
      type: object
      properties:
        node: {$ref: "#/components/schemas/Node"}
        site_id: {$ref: "#/components/schemas/SiteId"}
        up: {type: boolean}
    Status:
      type: object
      properties:
        time: {$ref: "#/components/schemas/Time"}
        node: {$ref: "#/components/schemas/Node"}
        ready: {type: boolean}
        radio_working: {type: boolean}
        isolated: {type: boolean, description: The gateway has too slow a wired link or reaches neither a majority of the gateways nor one of the archive nodes.}
        overloaded: {type: boolean, description: A new live stream of the caller would be refused.}
        viewer_connection_count: {type: integer}
        peers: {type: array, items: {$ref: "#/components/schemas/Peer"}}
        relays:
          type: object
          properties:
            up_count: {type: integer}
            down: {type: array, items: {$ref: "#/components/schemas/Peer"}, description: Without a report for 95 s.}
        archives:
          type: array
          items:
            type: object
            description: While `up` is false, the properties after it are out of date.
            properties:
              node: {$ref: "#/components/schemas/Node"}
              site_id: {$ref: "#/components/schemas/SiteId"}
              up: {type: boolean}
              writable: {type: boolean}
              reconciled: {type: boolean, description: Has caught up with every other archive node.}
              retention_shortened: {type: boolean, description: Lack of space deletes footage early.}
              used_bytes: {type: integer}
              oldest_footage_age_s: {type: number}
              disks:
                description: The node's footage disks, if it has any.
                type: array
                items:
                  type: object
                  properties:
                    name: {type: string}
                    online: {type: boolean}
                    writable: {type: boolean}
                    slow: {type: boolean, description: It gets no new footage for now.}
                    used_bytes: {type: integer}
                    free_bytes: {type: integer}
