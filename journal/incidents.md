# Incidents and links
